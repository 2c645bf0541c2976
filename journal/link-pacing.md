# Backfill is paced by the kernel's round trips

2027-01-08. Current. It replaces the link's half of [the device's schedule](device-schedule.md).

**The problem.** The broker judged a link's queue by pings, which wait for threads at both ends. So [busy cores slowed a move](bugs/busy-cores-slow-a-move.md) to 2 MB/s.
The pacer also spaced requests and shrank chunks, which kept the replicas of a rebuild from sharing a pass over the journal. The roofline is what live traffic leaves of the link, with no queue.

**The options.** Backfill already had connections of its own. A small program sent 20 MB/s of live writes beside three bulk connections, through `htb` on loopback with packets of 1,500 bytes.
Each cell is one run of 7 s with BBR and one with CUBIC.

| link | rule | live p99, ms | bulk, MB/s |
|---|---|---|---|
| 31 MB/s | none: TCP shares it | 2,691; 2,699 | 21.7; 21.8 |
| | a rate, by the kernel's round trip | 38; 42 | 6.4; 6.4 |
| | **the same, less its deviation,** and retuned | 73; 67 | 7.6; 7.2 |
| 200 MB/s | none | 5; 10 | 171; 171 |
| | an early version of the rate | 5; 6 | 168; 169 |

TCP alone is enough until a live connection needs more than an equal share. So each bulk connection has a rate (`protocol/peer/bulk_rate.rs`), which the kernel enforces
(`node/peers/pacing.rs`), and the broker has no pacer. Each reply says how long its source took, so the target knows the network's part, for its timeouts and for the status.

**What it gained by itself.** A rebuild on cloud volumes took 18.3 s for 24.4, in one run each. In the simulator a move gets 878 MB/s for 812, and 8 for 8.8 on a link with 10 to spare.

## Wrong guesses

- **That the kernel's round trips wait for no thread.** A peer whose buffer fills holds back acknowledgements until it reads. So their deviation is subtracted, and no cut follows soon after the peer has had no room.
  With the first of those, readers that slept 25 ms at a time got 417 to 727 MB/s, against 547 to 946 unpaced. The second was not measured on a narrow link.
- **That loopback is like a network.** With segments of 64 KB a slow sender's acknowledgements are delayed. Allowing for that hid real queues, and p99 was over 4 s. Segments are now at most 9,000 bytes.
- **That cuts of 15% suffice.** The simulator's new replica fell behind, and writes waited 1.7 s for it.

`hawser-bench move --link-spare` ran only on an overloaded machine, which showed nothing.
