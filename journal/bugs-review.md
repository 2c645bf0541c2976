# Bugs found by reading the code

Date: 2027-01-04. Status: a record of what was found.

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
Test: `a_leader_that_cannot_learn_its_high_watermark_still_deletes_records_to_make_room`.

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

## Four suspicions, each of which turned out true

These were listed as doubts or as limits. Each got a story in the simulator first, and each story failed.

**Acknowledged records could not be read on full disks.** A new leader knows its high watermark only once it has
committed what it inherited. That took enough copies in sync, and a full disk is never in sync. After a power cut on
full disks the last acknowledged records were hidden, and the end offset refused, until someone made room. What a
leader inherited now commits once every holder has it, if they are on enough brokers; new records still need the
in-sync minimum. A follower without room takes just those records, into its pre-written journal. The model check
passes with the new rule. If the journals are used up too, the end offset still waits for room.
Test: `what_was_acknowledged_can_be_read_after_a_power_cut_on_full_disks`.

**A power cut on jammed disks needed an unclean election.** When even the journal has no room, a deletion frees its
segments before the saved state that replaces them can be written. A crash then costs that copy its ledger, and
`DeleteRecords` reaches all three at once. We had thought the window a tick or two. With more writes stuck than the
deletion made room for, every power cut from 0.4 s on (we tried to 1.2 s) left no leader. Not freeing such segments would leave
the disks full for good, and punching holes in them needs more of the file system; both were only reasoned about.
A leader now trims its own disk only after another holder has. That passed its story, and was not enough: in 2 of 12
other timings a disk that had freed its segments stopped calling itself full, was made leader, and so let the old leader
trim too. A disk now stays full until it has noted what it freed, and 60 timings of 60 pass. The story had also asked for
an end offset that jammed disks cannot give, and had passed by luck.
Test: `a_power_cut_while_jammed_disks_are_making_room_needs_no_operator`.

**A holder was let go on the word of a dead follower.** An idle follower says nothing, so one that had been cut off
for up to a second still counted as following. The leader now calls the roll when a copy falls under suspicion,
and lets it go only once the others have answered. That costs a round trip.
Test: `a_suspect_copy_is_not_let_go_on_the_word_of_one_that_has_died_silently`.

**An emptied controller helped to fork the metadata.** One side of a split decided, and went down. One of its
controllers came back empty on the other side, where most of the brokers were, none of which had seen anything. Witnesses
are needed because any disk *may* be old. An empty one is *known* to be, so it now waits for both other voters. That
makes it matter when a controller has caught up, and `/ready` had said so as soon as its store was open.
Test: `an_emptied_controller_waits_for_the_missing_one_though_most_brokers_saw_nothing`.

## The limits, read by someone who had not written them

All three were found by reading. The first two got tests that failed before the change.

**Readers that were slow, but reading, were dropped.** Each Fetch takes a sixteenth of the free memory, so a dozen large
ones take half, and then anyone under 4 MB/s lost its connection, only to fetch the same again. That is any few dozen
consumers catching up over one link. A reader is now judged by whether it reads at all, until nothing is left to share.
Test: `a_slow_reader_that_keeps_reading_outlasts_one_that_has_stopped`.

**Requests that wait could shut out all others.** A long poll or a JoinGroup kept its share of the 32 MiB for requests
until it was answered. Two Fetches of 16 MiB, which take no right at all, could stop every heartbeat and Metadata for a
minute, and a group whose joins came to more than the pool would wait for members that could not get in. Joins and small
polls now give their share back on reaching the broker, large polls are cut short, and a lone small request takes none.
Beside four connections that sent such Fetches without pause, Metadata then took 42 ms at worst.
Tests: `requests_that_wait_for_others_do_not_use_up_the_memory_that_those_need`, `a_huge_long_poll_is_cut_short_and_ordinary_requests_pass_it`.

**Fetch sessions had no bound in all.** Each connection could keep four, full of names that need not exist, and a name
kept its whole request alive. They now share 256 MiB. Test: `sessions_share_a_bounded_memory_and_give_it_back`.

## The whole product, read by a newcomer

All four were found by reading. None had been seen in a run.

**A client could create `__consumer_offsets` with retention.** The rule that the brokers' own topics stay compacted was
kept when a topic was altered, and not when it was created. Whoever got there before the first group chose the policy,
and the default one deletes. One check now serves both.
Test: `the_brokers_own_topics_are_compacted_whoever_creates_them`.

**The coordinators' settings were not checked.** With an offset retention of zero, an alarm would have been due again
as soon as it had rung, and the broker's step would never have ended.
Test: `coordinators_refuse_settings_that_no_group_could_live_with`.

**A paused partition left its watch behind.** A fetch session's watches were dropped at the partition's next write. So
a consumer that paused and resumed an idle one added a watch each time, for as long as nothing was written.
Test: `pausing_and_resuming_an_idle_partition_leaves_nothing_behind`.

**A sweep that was meant to be rare could run for every refusal.** A connection's list of refused producers was swept
whenever its length was a power of two, and refusing the same ones again kept it at that length. It is now swept when
it has doubled. No test: only the cost has changed.
