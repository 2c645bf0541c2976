# Shards under one owner

2027-01-08. Current. **Dense's share now reaches about 295,000 events a second, where it reached 210,000 to 260,000. Its target of 300,000 at a p99 of 100 ms is missed, and so is that of 100,000 small requests.**

**The problem.** [One thread was full](slim-step.md#shards-are-needed) while its broker used under five of eight cores. On dense, half of its profile was work on one replica at a time:
feeds 18%, settling 21%, completions and acknowledgements 9%, eviction 3%. Fetch took 19%, Produce 14%, and waking the disks 4%.

**Roofline.** With that half on three threads, a step takes two thirds of the time. Sockets take about 40 µs for a request on these VMs, so eight cores end near 125,000 requests a second in any design.

## Options

| | verdict |
|---|---|
| shards that share nothing, behind a front | Not built. Nine brokers [stood in for it](slim-step.md#shards-are-needed): 250,000 at a p99 of 80 ms on 21.5 cores, and 350,000 at 133. It reaches further, but must split and join requests, sessions and streams, and share the lease |
| one thread, with fewer visits and a cheaper Fetch | Built first. It is what a broker of up to three cores runs. Not enough |
| **one owner, whose replicas are settled in shards side by side** (35806ad0) | Chosen: 280,000 at 86 to 92 ms on 16 cores. A connection's order, the lease and determinism are as they were |
| huge pages from when a node is busy (0161bd92) | Taken back: no gain |

What peers and disks tell a replica is *posted* to one of eight shards. One visit takes the posts, settles the replica and feeds its followers. What needs shared state is a *chore*, done afterwards by the owner.
There are eight shards on every machine and in the simulator. Only a step of 400 visits or more uses other threads, one for every three cores and at most four with the owner's. Those numbers were not tuned.

A fetch session (0d162b8a) has a slab and a hash table in place of three trees, prefetches its partitions, and does not look again at one whose client has read to its end.

## What each change gained

    hawser-bench speed dense --systems hawser --broker-cores 8 --producers 18000 --rate 100000,280000 --seconds 3 --warm-up 0 --data /dev/shm --retention 3

The fleet had `--brokers 3 --linger-ms 0`. A quiet VM of 32 cores ran the rows in turns, with disks in memory, for only 3 s each. Every run is shown, as p50 / p99 in ms. Rates are thousands a second over three brokers.

| | dense at 280: acknowledged | waits | fleet at 500: requests | waits |
|---|---|---|---|---|
| before (b7e49058) | 259, 227 | 207 / 2,621; 218 / 3,129 | 200, 229, 236 | 44 / 96; 31 / 82; 28 / 80 |
| posts and the new session, on one thread; not timed apart | 279, 261 | 112 / 204; 179 / 922 | 206, 228, 238 | 41 / 97; 31 / 86; 28 / 69 |
| and huge pages | 279, 281 | 145 / 272; 131 / 274 | 200, 233 | 44 / 98; 29 / 80 |
| and three threads | 278, 279 | 57 / 92; 51 / 86 | 247, 240 | 23 / 63; 25 / 80 |

A second VM compared the code that was kept, without huge pages and with other work of the same day:

| | before | after |
|---|---|---|
| dense at 300: acknowledged | 206, 208, 208 | 294, 299, 294 |
| its waits | 373 / 3,277; 291 / 3,260; 381 / 2,982 | 95 / 281; 75 / 137; 84 / 180 |
| fleet of 9,000 producers at 450: requests; waits | 248; 68 / 135 | 278; 37 / 96 |
| the same at 140, on two cores each | | 89; 125 / 295 |
| the usual fleet at 60: cores; waits | 4.7; 10.7 / 27 | 5.4; 10.8 / 28 |

So a broker took 93,000 small requests a second on eight cores, with the generator on 7 of its 8, and 30,000 on two. Neither is known to be its highest rate, so the ratio of three is not shown.
The last row looked like a regression, so a third VM ran it in turns on 0d45ace1 and 9125cc72. They took 6.8, 5.2 and 4.7 cores, and 5.3, 4.7 and 7.2. That shows neither a loss nor a gain.

## Wrong guesses

- That fewer visits would save much. On one thread the fleet gained nothing. We suppose that the visits which went had found their replica in the cache.
- That huge pages could come with the load. We suppose that a busy broker already has its memory in small pages, which the kernel merges too slowly for such short runs. From a process's start they [did help](slim-step.md#what-did-not-help).
- That a bare high watermark could follow an `Accept` in the same feed. A story that holds back the one needs the other.

## What limits it now

The owner is still at 0.86 of a core, and the other two have 0.4 to 0.6 together. Produce and Fetch remain on the owner, and now find their replicas in another core's cache.
The next step would be to post plain appends to the shards too. Compacted replicas always have a chore, so they gain little.

## Listings take turns

A thousand clients that listed 100,000 partitions were each written 2.6 MB in one round of their thread. Now four such writes go in a round. On a busy machine, another client's longest wait for an ApiVersions
went from 858, 710 and 1,294 ms to 22 in each of three tries, and all the listers were served in 0.8 to 0.9 s, from 1.0 to 1.7.
