# Memory under floods

Measured on `5c5b1b09` or before, against [the bounds](../docs/internals/budgets.md#memory).

`hawser-bench memory` floods real processes from 500 addresses for at least 15 s, and reports the kernel's peak of each one's resident memory, in MiB. Each figure is one run, with one broker and one controller
that shared four cores with the flood, on a busy machine. An idle node has about 20.

| flood | broker | of which stored beforehand | controller |
|---|---|---|---|
| writes of the most batches and bytes | 656 | | 19 |
| writes that decompress to the most | 497 | | 18 |
| Fetches of 16 partitions from disk, never read | 1,007 | 147 | 18 |
| the largest fetch sessions | 526 | | 18 |
| requests of 130,000 names | 256 | | 19 |
| Metadata of 49,000 topics, never read | 903 | 344 | 324 |
| the largest changes of those topics' configs | 1,500 | 358 | 1,230 |
| listings of 16 coordinators that take no more groups, never read | 1,987 | 1,371 | 18 |
| small requests that are never read, on 5,000 connections, for 40 s | 553 | | 18 |
| **all of those together,** on 1,800 connections, for 60 s | **3,306** | 1,662 | **1,173** |
| Metadata and configs of 99,000 topics and 891,000 replicas, for 60 s | 2,500 | 1,298 | 1,160 |

The last row had three brokers with `controller.max_replicas_per_broker` raised, so each had six times the replicas that the default allows. All floods together got the broker [fenced once](bugs/deleting-many-groups-makes-a-long-step.md). With the first fix for that, one run did not, and took it to 3,151. The table is from before the slices for DeleteGroups and for many topics.
Not measured: 100,000 connections, TLS, full budgets for transactional ids and producers ([a producer's entry takes about 120 bytes](many-producers.md)), and more than three brokers.

In the test suite, a client sends the extremes of every request, and stalls, hangs up or reads nothing, on about 900 connections.
That took a broker to 481 MiB and its controller to 55 MiB. Its timeouts are raised there, so it says nothing about fencing. Another test sends the same requests one at a time to a cluster with two topics, and counts the steps.
No step of the broker made over 810,000 allocations, and the longest took 0.2 s of processor time. That test keeps a broker or the controller busy for 0.5 µs for each allocation, with the default timeouts, and no broker is fenced. Work that allocates nothing is not counted.
