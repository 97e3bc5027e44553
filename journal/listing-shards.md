# Listing shards

## The problem

`doctor` said "12 short of copies in sync, as that of shard 1", and nothing named the other eleven. To find a server's copies took a script over `GetCandidates`, which missed the shards that had been created beyond the pod's total.
The list has to cover 5 million shards in 10 s, and must delay no epoch.

## The design

A page is a range of shard numbers, and not a count of results. The process that is called asks every group's leader for its rows in that range, and the leaders apply the filters.

- **No step is long.** A leader looks at no more than 2,048 rows for a page, whatever the filter. Each request counts against its quota of reads, which shrinks when it runs late.
- **The called process's own thread only passes bytes on.** A leader's answer stays encoded until a side thread merges the groups and makes the message.
- **Nobody keeps a cursor.** The next page is a number, so any server can go on with a list.
- **A group that is down costs one wait.** The page names it, and the command asks for the rest without it.

## The options that lost

These lost by argument.

| Option | Why not |
|---|---|
| A page of so many results | A rare filter makes a leader pass over its whole table in one step |
| One group after another | The list is not in the order of the numbers, and only one leader works at a time |
| `Read` and `GetCandidates`, filtered by the command | It moves every row for every filter, a message for each, and cannot know where the created shards end or which sets are short |
| A watch of records, folded by the command | It needs every group's checkpoint, and the log does not say who is alive now |
| A stream | It needs a cursor and flow control in the server, and still has to resume when that server dies |

## Figures

A pod of 16 servers, 16 groups and 5 million shards with three homes each ran on one 32-core machine, which other work had loaded to about 85 runnable threads. Each row has three runs, taken in turn.
The last column is the latest that a watch heard of any group's epoch of 200 ms after its tick.

| What ran | Seconds | Latest epoch, ms |
|---|---|---|
| Nothing, for 4 s | | 8.6, 6.3, 7.8 |
| `shard list --json` | 3.4, 3.3, 3.8 | 6.5, 12.1, 7.7 |
| `shard list` | 4.4, 4.3, 4.5 | 6.3, 11.2, 6.9 |
| `shard list --short`, which finds none | 0.7, 0.9, 0.7 | 2.4, 6.0, 3.1 |

The command's own formatting is the limit: it is busy for nearly all of a full list.
