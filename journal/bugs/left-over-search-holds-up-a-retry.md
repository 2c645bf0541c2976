# On a slow disk, a search that was left over kept a later retry from ever being answered

Status: fixed, other

Found by torture, in seeds 7310002 and 7310020, after [two](retry-never-gets-its-append-time.md) [fixes](retry-search-starts-too-far-back.md) for the same symptom.

**How it showed.** Every disk took 100 ms for each operation, and a partition whose only producer was repeating a batch took no write for 30 s.

**Cause.** A search of the log that outlasts its request is kept for the next retry. Only one was kept for each producer: that for its oldest batch. If that batch was answered by another search, or never sent again,
its search stayed for good, and none for a later batch was kept. A story shows that. The runs' logs fit it, but do not prove it.

**Fix.** The searches for a producer's last five retried batches are kept.

Both seeds [still fail](retry-waits-behind-slow-reads.md).

**Cost.** Up to five searches of a few hundred bytes for each such producer, where there was one.

**Test.** `a_search_that_is_left_over_from_an_earlier_batch_holds_up_no_later_one`.

**Review.** On real processes 78 retries timed out on slow disks, up to seven for each producer. They were sent again after new writes and changes of leader, and each got its original's offset and time. So did 1,135 retries among pipelined batches, while leaders were killed and paused.
Nothing was doubled. A search reads only committed batches from the disk, and no truncation made one give a wrong offset.
But the review found an older bug: a kept search outlives a truncation, and still ends where its producer's latest batch then was. If its batch is stored beyond that, and the same process leads again, one retry is refused as out of order.
That took over 1,024 uncommitted batches, and a batch older than its producer's last five. It showed in two runs of two, in one of one before this fix, and not without the slow read.
