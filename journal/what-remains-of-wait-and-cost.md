# What remains of the wait and the cost

2027-01-10. Current. One line for each target of the main job's wait and cost: where it stands, where the rest goes, and what was tried. The entries that it links to have the runs.
Waits are in ms. *Reduced* runs were shorter than the target asks, and single. [The scorecard](scorecard.md) has any later figures.

## The wait and the device

| target | measured | the rest, against the roofline | attempts |
|---|---|---|---|
| Fleet: a p50 of 0.75 of Kafka's, so 7.5 | **Missed:** 12.4 to 14.0 | 5.3 is the linger and the generator, and 4.8 the bare system calls of 24 journals on one device. So the floor of 10.1 is above the target. Rounds and looks add 2.7. With a device for each disk it is 5.3, 2.2 and 2.3 ([the sum](one-device.md#what-stands-in-the-way)) | 1. [A wake-up for every message](one-clock.md#first-attempt-wake-for-every-message): 1.8 less, for two thirds more CPU. 2. [One timetable](one-clock.md#second-attempt-one-timetable): 1.1 less, and 2.9 in memory. 3. [Turns, a baton and direct writes](one-device.md#a-budget-for-each-device): none gained time |
| Depot and standard: the same | **Missed:** 13.4 against about 15, and 5.6 against 2.7 | The same 4.8 of system calls, which alone exceeds all of Kafka's wait on standard. Kafka does not fsync. The depot's parts were not timed apart | The same three, and for standard only the baton: 7.3 to 18.7 |
| p99 and p99.9: half of Kafka's | **Missed:** 0.72 and 0.55 on the fleet. Depot 0.4 and 0.7, and standard 1.2 and 1.1, against Kafka's runs of another day | The fleet's p99 of 22 to 28 is twice its median, and half of Kafka's calmest run is 12, which is our median. So it needs the row above. The tail itself has no roofline | 1. [Sorting on demand](sorting-on-demand.md): 82 to 132 became 27. 2. [Sealing and checkpoints out of the way](one-clock.md#out-of-a-writes-way), not timed alone. 3. [Checkpoints in chunks](checkpoints-in-chunks.md), with which p99.9 fell from 45 to 112, to 30 to 38 |
| No more CPU than `ea781db6` | **Missed** at full length: 110 to 140 µs against 90 | [16 µs were needless network threads](hand-offs.md#where-the-fleets-cpu-rose). `ea781db6` takes 106 before its device fills | 1. Turns. 2. The threads' trial. 3. Longer beats: every 8 ms saves 15 µs, and was not kept for it |
| Cloud volumes: 190,000 a second within 100 | **Missed,** reduced: 142, and about 60 in the second minute | The volume is at 85% of its bytes, and a commit into a new file takes ten of its 3,000 operations a second | 1. [Commits of up to 1 MB](one-device.md#cloud-volumes): no change. 2. [Files with holes are reused](bugs/a-hole-keeps-a-journal-file-from-being-reused.md): not timed. 3. [The spacing's trial](bugs/spacing-is-dropped-while-its-queue-drains.md): the first minute's usual second from 110 to 18, in one pair. A spoilt run of the whole row then had 10,617 |
| 1.5 device bytes for a byte | **Missed:** 1.75. 1.43 with one folder, and 1.2 on six machines | 1.25 is headers and outlines, and the rest 14 KiB for each commit. With four folders 1.5 needs a beat of 7 ms | 1. [No sorting](sorting-on-demand.md): none. 2. [Fewer zeros ahead](one-clock.md#where-the-bytes-went): 2.9 to 1.9. 3. Turns: to 1.75 |
| A move or a rebuild takes 80% of what is spare | **Unmeasured:** 58% and 42% in spoilt runs of an earlier budget. The model gives over 90% | Not accounted for on a device | 1. [One budget](one-budget.md). 2. [Chance told from a limit](one-budget.md#telling-chance-from-a-limit). 3. [Sudden delays](one-budget.md#the-last-four-bounds). The last two ran only in the model |
| Goodput after a surge: 90% | **Unmeasured** | Maintenance took 3% of the core, where it had taken 35 to 38% | One: [work that can wait stops](one-budget.md#cores-and-admission) |

## The cost

| target | measured | the rest, against the roofline | attempts |
|---|---|---|---|
| Half of `ea781db6`'s CPU, so 45 µs on the fleet | **Missed:** 110 to 140, and 133 on the depot | The prototype takes 26. Of ours, the journals take 37 and the brokers' threads 56, and [nearly half of all is in the kernel](blocks.md#what-stands-in-the-way). No function of ours has 2%. At 220,000 a second on six machines an event takes 28, since wake-ups are shared | 1. [Blocks](blocks.md): 1 µs, reverted; their bound is 12. 2. [Lean requests](lean-requests.md): a tenth. 3. [io_uring, allocators, prefetching](hand-offs.md): nothing. 4. [A guided build](lean-requests.md#the-profile-guided-build): a tenth, not in these figures |
| Twice the requests on two cores | Met, reduced: 93,000 to 108,000 against 43,000 | | |
| The same on four | **Unmeasured** | | |
| Dense's share: 300,000 a second within 100 | **Missed,** reduced: 55 at 200,000, and 126 to 175 at 300,000 | [One thread is full](hand-offs.md#dense-huge-pages-and-shards) at 0.89, with three cores idle. Shards that own their requests were not built | 1. Links stay on that thread: 109 to 55 at 200,000. 2. Huge pages: 111 from the start, nothing once busy. 3. A fourth settling thread: nothing |
| Ten groups for twice the CPU of one | Probably met: 157 µs, in a spoilt run | | [A Fetch's session is kept](lean-requests.md#fetch) |
| Large batches: writes at 0.4 of Kafka's CPU | **Unmeasured:** 0.33, but Kafka's run was spoilt | | |
| Their reads at Kafka's | Cold, reduced: 0.75 against 0.74 s/GB. Cached: **missed,** at 0.50 | A bare read, check and send takes 0.30, and Kafka's unchecked `sendfile` 0.19 to 0.28 | 1. and 2. [A checked `sendfile`, and `mmap`](lean-requests.md#large-batches-and-history): a tenth at most, in a probe. 3. [Direct reads](cold-reads.md): 1.34 to 0.71 |
| The firehose: 90% of the device | **Unmeasured** on this code | | None |
| No more memory than `ea781db6` | Loaded: 242 to 249 MB against 222 to 279. Idle: **missed,** 35 against 31 | [The 4 MB are pages of the program](hand-offs.md#memory), which has grown by as much | 1. jemalloc and 2. tcmalloc: a tenth of the heap, not kept. 3. Packed bodies: 11 MB. None was aimed at the idle figure |
