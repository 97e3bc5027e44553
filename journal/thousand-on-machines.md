# 1,000 servers with daemons, on separate machines

## The questions

On one machine of 32 cores, a pod of 1,000 with storage daemons [misses its targets](crowded-thousand.md), and every core is busy while it does. That machine cannot answer these:

| Question | Why one machine cannot answer it | The least that can |
|---|---|---|
| Is the miss due to the shared cores, or to the design? | 3,000 programs take turns on 32 cores there, so a step costs 150 to 300 µs, and the timeout has to be 260 ms | A core for each server: 250 machines of 4 cores, and one for the bench |
| Does a pod of 1,000 start over a real network, and come back from a partition? | Its messages go through shared memory, which loses nothing and needs no dial. [The last try](real-machines-redesign.md) never started | The same |
| Do daemons, TLS, disks and `init`'s defaults work together on separate clocks at all? | They have never met there | 48 machines, first with one server each, and then with four, as in the large pod |
