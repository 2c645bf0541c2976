# On a disk that crawls, a retry in a topic with `LogAppendTime` can hold its producer up for over 30 s

Status: fixed, other

Fixed. A stall. What [three](retry-never-gets-its-append-time.md) [earlier](retry-search-starts-too-far-back.md) [fixes](left-over-search-holds-up-a-retry.md) have left. Found by torture, in seeds 7310002 (`crowded`) and 7310020 (`careless`).

**How it shows.** Every disk takes 100 ms for each operation, while replicas move and consumers read history. A partition's only producer repeats a batch, and the partition takes no write for 30 s. In one run the retry was answered after 22 s.

**Cause.** The answer has the original's append time, which is read from the disk once the batch has left memory. Probably that read waits behind those of fetches and moves: the logs do not show the disk's queue.
Torture's producer also gives up after 2 s, and then repeats every batch that it had in flight.

**Fix.** The producer state [keeps the append times of the last five batches](../producer-state-machine.md#where-to-keep-append-times), in no more memory. An older retry still reads the log.

**Tests.** `a_retry_of_a_producers_last_batch_needs_no_read_for_its_append_time` was an expected failure. `a_new_leader_gives_retries_of_the_last_five_batches_their_append_times_without_a_read` checks the times.

**The two seeds then failed by other stalls:** [slow saves of the metadata](writes-wait-for-saves-behind-group-commits.md), and [slow loads of coordinators](coordinator-loads-slowly-from-a-slow-disk.md). On `fea3ed82` every partition that may have `LogAppendTime` took writes while the disks crawled. But the median write took 6.5 s, so a transaction's first write, and torture's commits of offsets, kept outlasting their 2 s.
In seed 7310020 that median was 1.6 s on `5c5b1b09`, and 11.2 s on `4dd091a7`, which is before this fix. Each figure is from one run on a busy machine.
