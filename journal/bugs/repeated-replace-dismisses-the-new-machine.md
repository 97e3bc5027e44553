# A repeat of `replace` shut out the machine that the first run had brought in

**Showed.** A script ran the same `tenure server replace` again. The healthy new machine was dismissed, and every set dropped it. A repeat before that machine had started voided its folder.

**Found by** a model's test of the commands that change servers, at 9247dd15.

**Cause.** Every run named another machine. Only the tries of one call were known as repeats.

**Fix.** While the new machine is awaited, a repeat with the same address changes nothing and writes the same folder. Once it serves, a replacement at its address is refused until the server is drained.

**Tests.** `ReplacedServer.ARepeat*`.
