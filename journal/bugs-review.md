# Bugs found by reading the code

A reviewer who had written none of it looked for what the simulator and the torture harness take on trust.
All but the controller's were shown by failing stories before they were fixed.

## A move could delete records that had not expired

Retention goes by the records' own times, and judged a copy by the segments that it had. A new copy has the live
tail first. If that held only late records (a truck's scans from before the retention period), the copy concluded that
everything up to them had expired, the history that it had not fetched yet included. It remembered that, and when it
came to lead, it trimmed the whole partition. The simulator missed it because it believes every verdict of expiry.

A gap now counts as young as it could be: its records were appended before the segment that follows it, and none is
believed to be more than an hour ahead of that. Stopping at any gap would have been simpler, but one rotted batch in
a topic with a single copy would then stop retention for good.
Test: `a_copy_that_lacks_its_history_does_not_take_it_for_expired`.

## Deleting records did not free full disks

A copy on a full disk stopped following, and so never heard that the log's start had moved. The copies of a partition
are the same size, so their disks tend to fill together. `DeleteRecords` then freed only the leader's disk and timed
out, and the partition took no writes until retention came round. Only a lower retention helped, since each
copy works that out for itself.

Such a copy now goes on following, and is sent nothing but the log's start.
Test: `deleting_records_frees_the_full_disks_of_followers_too`.

Three real brokers, written to until their 96 MB file systems were full, then showed a second half. The last writes
were left uncommitted, so a new leader could not learn its high watermark without room, and would not delete up to it
without knowing it. It now deletes what it knows to be committed, and has the client ask again.
Test: `a_leader_that_cannot_learn_its_high_watermark_for_want_of_room_still_deletes_records`.

## Kafka's unclean election could discard a whole partition

`kafka-leader-election --election-type unclean` was served as `hawser elect-unclean`, which starts a partition empty when
none of its copies can be reached. So with three brokers down for a moment it gave up all of their partitions' records,
reported success, and had the intact copies deleted when they came back. Kafka only ever elects a running copy, and its
answer has no place for what is lost. That request is now refused unless some copy is running.
Test: `kafkas_unclean_election_discards_nothing_while_every_copy_is_down`.

## A controller did not recognise a broker's disk

It looked for a kind of file that brokers do not write. Test: `a_brokers_disk_is_refused`.

## Two tests that had been eased

- When timeouts were stretched for overload, a hang of all of a broker's disks came to take six timeouts to notice, not
  four, and its test was changed to match. Only slow syncs that really complete now stretch them that far.
- The pacer's new tests never brought it down to its floor, so "a backfill never stops" was untested. One does again.
