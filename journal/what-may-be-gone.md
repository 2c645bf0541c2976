# The simulator works out for itself what may be gone

Date: 2027-01-04. Status: current.

**Problem.** Hundreds of thousands of seeds had passed on code that deleted live records after a disk loss, and more after one
wrong clock. The simulator could not have seen either. It believed whatever a disk said had expired, and it set no clock wrong by
more than an hour, so that no producer would expire.

## Where a check took the system's word

| it believed | it now requires |
|---|---|
| every `Expired` from a disk | A start that is published, given to a disk, found on a disk or told to a client passes only batches that a client asked to delete, that are truly older than `retention.ms`, or that `retention.bytes` of later batches follow |
| any earliest offset, unless DeleteRecords had said otherwise | No earliest offset is below one that ListOffsets, Fetch, Produce or OFFSET_OUT_OF_RANGE had told any client |
| that any tombstone or marker may go at any time | It is truly older than `min.compaction.lag.ms` and `delete.retention.ms` together, and is not the partition's last record |
| that any replaced record may go at once | It is truly older than `min.compaction.lag.ms` |
| a topic's settings as the controller had parsed them | The checks parse the names and values themselves, and the client that sets them requires that it asked for each |
| a partition's `min_in_sync` | The topic's `min.insync.replicas`, or the number of replicas if that is less |
| a record's timestamp as a broker had stamped it | Such a record's age counts from its true append. Only `LogAppendTime` may change a timestamp |
| the offset that a search by time found, if it skipped nothing | The record there is also late enough |
| an acknowledgement, because no client ever reused a sequence | Clients now do. Success and DUPLICATE_SEQUENCE_NUMBER must be of the very records sent |
| that a transactional producer was fenced | One without a rival is fenced only after its whole timeout |
| that a broker was removed, or a short-lived topic deleted | Somebody asked for that |

Producers, offsets and transactional ids never expired in a run. They now do, and each may be forgotten only after a true silence of
its whole expiry. Even then a producer may only repeat an earlier batch: it skips no sequence, and its older epochs stay fenced. A group
may count its generations afresh only if it has also gone that long without a commit.

What is still believed:

- A transactional producer that has a rival, or an unanswered InitProducerId, accepts any fencing.
- A disk that was corrupted and says so may reopen with any loss. The other replicas must still have everything.
- A group's offset may expire by its age alone, even if the group has members. Only a story of the coordinator shows that members keep it.
- Nothing checks that what has expired ever goes. A campaign only requires that some of each kind does.

## Choices

- **Judge the start, not the verdict.** A disk's verdict deletes nothing, and a design may form verdicts that it then discards. So
  the check is made where a start is acted on. It has no knowledge of segments, and allows any batch boundary.
- **The other checks go by the start that was claimed**, and not by all that might have gone. Otherwise a short `retention.ms` would
  excuse a read that skips records which the log still has.
- **A topic's old settings hold until every broker has reported newer ones.** A broker that is cut off cannot know of a change.
- **Ages once had an allowance** for wrong clocks. Since [the cluster time counts uptime](uptime.md), they have none.

## What it finds on the old code

The checks were written on `1129887`, before the fixes, and no seed was chosen. Of seeds 0 to 1,999, 861 fail, 485 of them because
a reused sequence was acknowledged. A run ends at its first failure, so the commonest defects hide the rest. For the table, four were
switched off: reused sequences, the last record, records without timestamps, and padding that counts towards `retention.bytes`.
Then 575 of seeds 0 to 3,999 fail (`hawser-sim run --seeds 4000 --failures 4000`).

| failure | seeds | first |
|---|---|---|
| A window that compaction had emptied expires the live records before it. No clock was wrong, and each seed passes once empty segments are skipped | 7 | 250 |
| Records expire early, in a run in which a minority of the clocks was wrong | 119 | 45 |
| In such a run, compaction is early | 23 | 6 |
| In such a run, a transaction times out early, or a transactional id, a producer or an offset is forgotten early | 23 | 276 |
| One of those three, in a run in which all clocks jumped | 388 | 3 |
| The earliest offset goes back | 10 | 256 |
| With no clock wrong, retention by size keeps too little. We did not trace these | 5 | 573 |

The first defect came up in one of 2,000 seeds at first. We then had every topic draw its `cleanup.policy`, and every run its number
of keys, because compaction was running in too few.

Two of the four that were switched off had not been reported. A fresh record without a timestamp expired with the old records in its segment.
And the padding of a segment counted as records, so retention by size kept less than it was asked to.

## What it finds on the mended code

**A late marker could end the wrong transaction** (seed 2017, with a `producer_expiry` of 516 ms). A partition takes no marker twice because
it remembers each producer's last one, and it forgot that with the producer. A repeated marker arrived a second late, and aborted the
transaction that the producer had just begun. The list of expired producers now keeps their last markers.
Test: `a_marker_that_straggles_until_its_producer_has_expired_does_not_end_the_next_transaction`.

**A broker that joined while all clocks were ahead made the cluster time leap** (seed 1001955), by five months, and fresh records expired.
A greater number of agreeing clocks than had ever vouched for the time overruled it, in a cluster of any age. It now does so only backwards.
Test: `a_broker_that_joins_while_every_clock_is_ahead_does_not_make_the_time_leap`.

**A disk that failed as it was being closed left no word of what was committed** (seed 1002535). The stopping broker had already let go
of its replicas. The only other holder was then restored from an older image, and led without two committed records. The broker now keeps
their committed positions until the disk is closed. Test: `a_broker_whose_disk_fails_as_it_is_being_closed_still_tells_what_was_committed`.

## Planted bugs

Each was switched on in a build of the mended code, and seeds were run in order from 0.

| bug | first seed that fails | caught by |
|---|---|---|
| expire-by-the-last-batch | 0 | a start that passed a young record |
| purge-tombstones-early | 0 | a read that lacked a young tombstone or marker |
| expire-below-retention-bytes | 8 | a start that left too little |
| expire-by-own-clock | 8 | a start that passed a young record |
| expire-offsets-early | 15 | a group that lacked the offset of a committed transaction |
| expire-producers-early | 268 | a producer's batches out of order after too short a silence |
| unfence-an-expired-producer | 3 | a batch that skipped sequences after its producer had expired |

The last two went when expiry stopped costing a producer anything. `forget-an-expired-producer` has taken their place.

## What it costs

About one seed in a thousand then took minutes, and two were stopped unfinished after ten. Their time went to the simulated file system,
which walks all of a disk's files to create one or to measure free space. Those runs had so many files because of [a bug in compaction](bugs-simulator.md#after-the-checks-of-what-may-be-gone), since mended.

## Wrong guesses

- We looked for a batch that was called a duplicate at the first place where any leader had appended it. That place may have been
  truncated since (seed 283 of an early version).
- We allowed each batch 128 bytes of framing towards `retention.bytes`. Storage now counts batches alone, so the allowance is gone.
- We took a transaction to begin no sooner than the last one had ended cleanly. In the first protocol, an AddPartitionsToTxn from any earlier
  transaction of the epoch can arrive late and open one (seed 1000474).
