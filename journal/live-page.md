# The live page

**Polling, not a stream.** The page must outlive its server. With a stream of events, each server
would have to keep a past for the page to resume from, and processes keep nothing. So the page asks
any server for the status, and finds takeovers by comparing ballots. A change of server then needs
no more than a new address. The price: it knows nothing from before it was opened, and it samples.
Asking every 200 ms, it once drew a flat line straight through the death of 25 processes. It now asks
every 100 ms, and the chart says "sampled".

**No framework and no build step.** The daemon embeds `web/` as it is, and building needs only
Debian's packages.

**Two layouts.** With words on each server, 48 fill a screen. At 1,000 each server gets about 19 by
16 pixels, which is enough for a process above a memory and nothing else, so the words move to a
caption. The first try listed a takeover for each cell, which buried a mass fault under dozens of
lines; more than eight at once now share one.

The page has been seen at 1,000 servers only on a made-up status (`tests/web/made_up_pod.py`).
