# Compaction takes one pass, however many keys there are

2027-01-08. Current.

A pass held 800,000 keys, and then copied the log from its start. So a log with ten times as many was copied ten times, and the work grew with the square of the keys.

## The options

| | memory at 50 million keys | reads of the log | built |
|---|---|---|---|
| A larger map, as Kafka has | 1.6 GB for each pass | 2 | No: a disk has four passes, and a broker twelve disks |
| One scan for each share of the keys, and one copy | bounded | 64 | No: still a square, in reads |
| **Spill the map in 256 buckets, and read each back alone** | bounded, and a bit for each superseded record | 2 | `8a87d84a` |

The superseded records are kept by offset, in a Roaring bitmap. A plain bitmap by position in the log would be smaller for a sparse log. But retention moves the log's start during a pass, and one miscounted record would then remove live ones.

While the dirty keys fit the map nothing is spilled, and the clean part is read only once, as before. A full disk has no space for a spill, so its passes still end where the map is full.

## Measured

One replica, with each key written twice in 56-byte records, on a busy machine. The builds took turns. Times are from the change of `cleanup.policy` until the log had shrunk.

| keys | | `3b39e540` | `d6fa5a57` |
|---|---|---|---|
| 2 million | CPU, s | 5.1, 4.8, 5.4 | 1.5, 1.5, 1.4 |
| | time, s | 6.9, 6.2, 6.7 | 2.1, 2.9, 3.0 |
| | written, MB | 476, 412, 472 | 198, 203, 202 |
| 8 million | CPU, s | 59, 58, 59 | 4.6, 5.0, 5.6 |
| | time, s | 96, 112, 106 | 6.1, 6.8, 8.2 |
| | written, MB | 6,642, 6,668, 6,688 | 476, 442, 457 |

The broker's peak memory was between 163 and 193 MiB in every run.

In a profile of `8a87d84a`, 40% of the thread waited for the map's cache misses. `d6fa5a57` hashes a batch's keys first and inserts them afterwards, so that the misses overlap. That was not timed by itself.

## A second profile

Up to two seconds of `hawser-bench breadth compaction` were waits for a tick: one before the pass, and one before its result is reported. Kafka's own wait is tuned to 200 ms there. So these runs of
the same loads have `storage.tick=100ms`. They took turns on five cores of a busy machine. CPU is that of three replicas.

| | few keys: MB/s | s/GB | many keys: MB/s | s/GB |
|---|---|---|---|---|
| `b7e49058` | 329, 324, 428 | 3.3, 4.3, 4.0 | 134, 152, 197 | 13.7, 12.5, 11.8 |
| the parser inlined, a leap over what is all superseded, and some direct reads | 508, 467, 492 | 2.4, 1.8, 2.4 | 166, 217, 187 | 10.8, 9.2, 8.2 |
| direct reads of all uncached large runs, and direct writes | 501, 306, 370 | 1.6, 1.9, 1.4 | 216, 177, 154 | 7.3, 8.9, 8.5 |
| keys in buckets that fit the cache (`7fe8651c`) | 457, 666, 427 | 1.4, 1.2, 1.2 | 199, 292, 287 | 6.4, 5.2, 4.5 |

We guessed twice that lookups side by side would overlap their misses. The map stayed a fifth of the profile until it was gone. Direct I/O saves CPU but no time, since a pass does not work while it waits for the device. That is the next limit.

| keys, each written twice; one replica and one run | 2 million | 8 | 20 | 50 |
|---|---|---|---|---|
| time, s | 1.0 | 3.5 | 9.1 | 29 |
| CPU for a record, ns | 206 | 205 | 215 | 278 |
| the broker's peak memory, MiB | 104 | 114 | 116 | 117 |
