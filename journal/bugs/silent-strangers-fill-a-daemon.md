# Strangers who said nothing held all of a storage daemon's places

**Showed.** While they kept coming, its copies could not rejoin.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** Each had a place for two seconds, and newcomers waited behind them.

**Fix.** A handshake ends once 500 newer connections have come. Its thread wakes seldom: at once a millisecond, they starved two cores.

**Test.** `test_strangers_who_say_nothing_make_room_for_newcomers`.
