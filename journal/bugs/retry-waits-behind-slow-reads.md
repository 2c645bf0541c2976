# On a disk that crawls, a retry in a topic with `LogAppendTime` can hold its producer up for over 30 s

Open. A stall. What [three](retry-never-gets-its-append-time.md) [earlier](retry-search-starts-too-far-back.md) [fixes](left-over-search-holds-up-a-retry.md) have left. Found by torture, whose seeds 7310002 (`crowded`) and 7310020 (`careless`) still fail.

**How it shows.** Every disk takes 100 ms for each operation, while replicas move and consumers read history. A partition's only producer repeats a batch, and the partition takes no write for 30 s. In one run the retry was answered after 22 s.

**Cause.** The answer has the original's append time, which is read from the disk once the batch has left memory. Probably that read waits behind those of fetches and moves: the logs do not show the disk's queue.
Torture's producer also gives up after 2 s, and then repeats every batch that it had in flight.

**What was tried.** Each of the three fixes ended a way in which such a retry was never answered. Left to try: keep the append time in the producer state, as Kafka does, which changes its format; or let these reads go first.

**Test.** `a_retry_of_a_producers_last_batch_needs_no_read_for_its_append_time` is expected to fail.
