# A topic with a slow codec stopped writes to other topics

Status: fixed, other

Fixed. Broken promises P43 and P59. Found by the tester of guards.

**How it showed.** Four batches of 650 kB, each 56 MiB when plain, went to a topic with zstd at level 22. A topic with only a limit on timestamps took no write for 35 s, and the broker held 2.8 GB.

**Cause.** All such topics shared four threads. A job was charged by its compressed size, and nothing bounded its time or its memory.

**Fix.** Each batch's work and growth are estimated beforehand, from its plain size, codec and level. A request with much work has other threads, and takes a turn for each batch.
Memory for growth is granted first. A batch of over 2 MiB gets at most zstd's level 9, or gzip's 6, so that no turn takes more than seconds.

At first a request was granted the growth of all its batches at once. A tester of the fix showed that one of 60 batches then held up another topic for 79 s. It now asks for each turn, and keeps only what it has used.

Rejected: compressing a huge batch in slices at its topic's level. Each one under way would keep 700 MB, so they would still wait for each other for minutes.

**Result.** In one run of the tester's script the other topic waited 0.2 s at most, and the broker held 261 MB.

**Cost.** Such huge batches are stored a little larger. Four bytes for each batch in memory. Topics without these configs do no more work.

**Tests.** `a_light_write_does_not_wait_behind_those_for_a_slow_codec`, `a_batch_that_has_not_grown_keeps_no_room_beyond_its_turn`, `batches_grow_only_while_there_is_room_for_them` and `only_a_batch_that_is_not_huge_is_compressed_at_a_slow_level`.
