# The controller with 1,000 brokers

`cargo bench -p hawser-controller` drives one real controller with made-up heartbeats: 12 disks and 600
copies a broker. The figures are its thread's CPU time in ms, from single runs on a busy 32-core machine.
Sending, and encoding for the wire, are not counted.

| brokers, partitions | 150, 30,000 | 500, 100,000 | 1,000, 200,000 | the same, first version |
|---|---|---|---|---|
| idle, each second | 4 | 10 | 21 | 31 |
| every copy growing, each second | 5 | 24 | 94 | 890 |
| create all partitions | 326 | 1,330 | 3,538 | 4,429 |
| a broker dies: the longest step | 1.3 | 2.3 | 4.7 | 21 |
| 15 more die: the longest step | 17 | 23 | 32 | 55 |
| 9,600 repairs wait their turn, each second | 52 | 103 | 191 | 998 |
| plan a drain | 14 | 18 | 28 | 340 |
| status | 3 | 7 | 15 | 33 |
| start from disk: the longest step | 32 | 124 | 401 | 551 |
| sent to each broker when one dies | 68 KB | 69 KB | 72 KB | 72 KB |
| a snapshot | 1.7 MB | 5.8 MB | 11.7 MB | 11.7 MB |

The machine's load differed between the runs: rows that no change touched moved by up to a third.

What the first version showed:

1. **Size reports took nearly a core.** Each one updated the loads. Now only the leader's counts, and
   only when it has moved by 3%.
2. **Taking over meant building the index**, which took longer than the others wait for a heartbeat. A new
   leader could have been deposed for it, and the next one too. Standbys now keep their index up to date.
   Only a start from disk, or a snapshot, still builds it.
3. **A dry run copied all the metadata.** It now runs on the real thing and is taken back.
4. **Repair looked at every disk of every candidate broker.** It now ranks the brokers first.

Avoided on paper: disk positions were to be part of the metadata. Pushing 1,000 brokers' positions to
1,000 brokers every 2 s is quadratic, so they stay among the controllers (`notes.rs`).

What still grows faster than the work:

- Every broker holds all the metadata. A death sends 72 KB to each, 72 MB in all, and a restart of the
  whole cluster 1,000 snapshots. Clients may ask any broker about any topic, so we accept it.
- Creating a partition costs 11 µs in the small cluster and 18 µs in the large, and a size report about
  three times as much. We suspect cache misses, and have not profiled it.
