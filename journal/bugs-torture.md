# Bugs found by the torture harness

Date: 2027-01-04. Status: a record of what was found.

Real processes, with the Java client and librdkafka, under faults. Three bugs lost acknowledged
records: a broker with older disks that led alone, an unclean election that hid what it gave up and then deleted the intact
replicas, and wrong clocks. The first three bugs below lie where the simulator cannot look: in what a stock client
really does, and in what the kernel really does.

## In the system

**A fetch answer that Java could not parse.** After every outage of all brokers, Java consumers died
with "Varint is too long". Having lost every broker, the client bootstraps again and forgets its topic
ids. It opens a fetch session by names (version 12), learns the ids, and goes on in the same session
by ids. We answered with the session's names inside a version that has ids. A session now ends with
`FETCH_SESSION_TOPIC_ID_ERROR` when the kind changes, as Kafka's does. A group on the new consumer
protocol showed it differently: one partition was silently never fetched again.
Test: `a_fetch_session_that_switches_from_names_to_ids_is_told_to_start_again`.

**A healthy disk retired itself with EINVAL**, in 2 of about 25 runs. A direct read that reaches the
end of a file comes back short, and our loop read on from there. That returns 0 at the end of a file,
but if the segment had grown in between it was an unaligned read.
Test: `a_direct_read_of_a_file_that_is_growing_does_not_fail`.

**A Java producer stuck for good on `OUT_OF_ORDER_SEQUENCE_NUMBER`** (seed 5: a leader that could
speak but not hear). We had believed that a client has at most five batches in flight for a
partition. The limit is for each connection. Four batches waited at the old leader, which had
replicated them, while Java sent a dozen more to the new one. By the time the four timed out they were
older than the five that are remembered. Such a batch is certainly in the log, and now gets
`DUPLICATE_SEQUENCE_NUMBER`. The harness's own producers now repeat batches that old all the time.

**librdkafka took a new epoch at a plain change of leader** (seed 8, once). Nothing was doubled, but
it does that when told that a batch is out of order, and that can double records. The cause was not
proved, since its debug log was off; it is on now. Our guess was a batch that overtook its predecessor
on the way to the new leader, so a gap now gets a retriable answer early in a leader's epoch.

**Controllers on slow disks fell behind for good.** With 500 ms on every operation, each Raft write took
its own sync, and they came faster than that, so nothing committed in two minutes. The store now takes all
the writes that are waiting in one sync, as the brokers' journals always did.
Story: `controllers_whose_disks_are_all_slow_still_replace_a_dead_leader`.

**Repairs starved where syncs were slow.** With a dozen clusters on one busy device, a wiped broker
had not got a few megabytes back after two minutes. We first put it down to the machine. But a turn of
a checkpoint was sixteen syncs, checkpoints ran back to back, and a turn of a fill was one small chunk.
A checkpoint now syncs one file a turn while fills wait, and its interval counts from the end of the
last. The pacer's smallest chunk was raised at the same time and the machine grew quieter, so how much
each did was not measured.

**A broker with older disks led alone, and acknowledged records were lost** (once, in
`a_broker_with_older_disks_does_not_lead_though_it_is_first_back_after_a_blackout`). Our simulated
power cut failed the disks a few milliseconds before it killed the process, and that was long enough
for two brokers to report them. A failed disk counts as gone, so the third broker had nobody to be
compared with; and it had been put back by one second, less than the controllers' note of its
position is old. When the others returned intact they raised the alarm and kept their records, but
the leader had given stale answers and went on to reuse offsets. Our first thought was to make the power cut
silent, which would only have hidden it: real disks also fail just before their machine does. A failed
disk is now waited for while its broker is down ([who may lead](who-may-lead.md)).
Test: `a_broker_with_older_disks_waits_for_those_whose_disks_failed_as_they_went_down`, which failed
three times out of three before.

That left the same loss where the two brokers outlive their disks. They now [bear witness](who-may-lead.md#witnesses).
Test: `a_broker_with_older_disks_waits_for_those_that_outlive_their_disks_and_remember_more`. Without the witnesses, the one run that we
made of it had the old copies lead, and give 155 stale end offsets.

## In the harness, or in a client

Each of these first looked like a bug in the system.

- Copies with gaps at the end of a run were moves between two disks of a broker, still under way.
  Metadata does not show those, so the end now waits on `DescribeLogDirs` too.
- The coordinators' topics ended at different offsets, since they are written even while the cluster
  stops. Their copies are compared as far as both know them to be committed.
- "Lost" records on the compacted topic had been replaced by writes whose outcome the writer never
  learned. Writers that do not retry now have keys of their own.
- Three flipped bits usually hit both of a disk's checkpoints, and then the broker rightly gives the
  disk up. One twin and both twins are now separate stories.
- librdkafka's `send_offsets_to_transaction` can ignore its timeout and hang when the group's
  coordinator dies (its issues 5456 and 5511). The broker [now prevents that](bugs/dead-broker-leaves-metadata-at-once.md).
- librdkafka reports `NOT_COORDINATOR` on an offset fetch to the application, and the member read
  nothing more in that run. The broker [now makes it ask again](bugs/consumer-stalls-when-coordinator-moves.md).
- Java's new consumer once threw "Cannot set a new position without a valid current position" just
  after a leader died. It checks its position, deserializes, and sets the position, while its other thread
  may invalidate that. With a slow deserializer and 600 changes of leader, six consumers threw it 48 times against
  Kafka and 8 times against Hawser; six classic ones never did.
  The worker then reads its partitions again from the start.
- The workers outlived a harness that was killed, waiting for writers that could never finish. Ninety
  of them were a good part of the load that we had blamed on others.

One more took a reproduction to pin down. With two brokers killed 11 ms apart, a librdkafka reader never read
three partitions again. In 12 runs of 16 plain consumers, 8 got stuck. In each log that we read, the client's main
thread fell silent for good just after it dropped a broker that had left the metadata with an
`OffsetForLeaderEpoch` queued. Listing dead brokers for a while would avoid that, but would leave the request to
time out, a minute by default, for every client. A later run under a debugger showed the two stacks of librdkafka's issue 5476:
the main thread holds a partition's lock and wants the client's, and a broker's thread the reverse. Dead brokers are now [listed to its producers and consumers for a while](bugs/dead-broker-leaves-metadata-at-once.md).

## Where the harness had no teeth

We built the real binary with bugs that the simulator plants, and two went uncaught.

- **A journal that is never synced** survived power cuts on loop-mounted ext4. The journal is written
  with direct I/O into blocks that already exist, and a loop device has no cache to lose. Mounted with
  `data=journal`, ext4 buffers every write, and the same bug loses hundreds of records. One story and
  a quarter of the seeds now run so.
- **A deposed coordinator that answers without checking** was hidden by our own load: a commit was
  always pending there, and answers wait behind it. Groups now commit in bursts and rest.

## Once disks could defer

No earlier run was heavy enough to make a disk defer. With settings that make any load enough, and faults stacked on
one another, three things showed. None lost a record or gave a wrong answer.

**Rot in deferred data was never found.** The scrub passed over segments of pointers, since sorting would soon check
them. But sorting waits for calm, and the rot was still there after two minutes. Following every pointer would be a
seek for each batch. So the scrub reads the pointers without following them, reads the journal files in order, and
follows pointers only into a generation that has a flaw.
Test: `the_scrub_finds_rot_in_the_journal_and_in_pointers_with_no_reader_to_help`.

**Slow disks stalled one another for good** (`deferring` seed 7007, `sorting` 7008 and 7011: every operation on every
disk takes 100 ms, and one broker or disk stops). A read was bounded in bytes, and over pointers that is one operation
for each batch. It took so long that its disk counted as hung. That disk's copies fell out of sync, and their backfill
hung the next disk in the same way. After two minutes, 31 and 54 of the 54 partitions refused writes. A read, or a turn of
sorting, compaction or the scrub, now ends after 200 ms of following pointers. A fixed count was only reasoned
about: one small enough for that disk would cripple reads from the page cache.
Test: `where_each_pointer_costs_a_seek_no_piece_of_work_follows_many`.

**The journal got one new file for each turn of all upkeep's jobs** (`sorting` 7205 and 7210, the same faults, with a
journal of 2 MiB). Some partitions went over a minute without an acknowledgement. Growing the journal, and a checkpoint that writes
wait for, now go out of turn. 7205 then passed. In 7210 most partitions then had their answers every 10 to 20 s: such a disk is
overloaded. One flush of all its copies was still one turn, of over 2 s, so it was now and then called stalled for a moment. A flush now
pauses between copies. Tests: `no_other_work_comes_before_the_file_that_the_journal_is_waiting_for`, and the one after it.

**Small segments did the same as pointers** (`compacting` seed 31010, and a long-lived cluster). Each costs three or four operations,
and a copy had over a hundred, so one read took 15 to 40 s. The first cure had been too narrow. A read now also ends between
segments. Test: `a_read_over_many_small_segments_of_a_slow_disk_ends_early`.

The harness had two faults of its own. The partitions of transactions had only writers that give up within 10 s, so on those
disks "takes a write" had become a test of speed; in these runs they now have a producer that retries, as the others do. And a power
cut could bring back the file that had filled a disk, because its removal was not synced (seed 7006).

## With 36 clusters at once, on a dozen VMs

Of 224 fresh seeds, four failed. None lost a record or gave a wrong answer.

**A member was fenced for missing two answers in a row** (`sorting` seed 11003). Only the epoch before the present one was
still accepted. Java's consumer then had an `OffsetFetch` refused, and threw. Now the epoch that a member last
called in with stays good. Test: `a_member_that_misses_several_answers_in_a_row_is_not_fenced`.

**The balancer moved a copy after the last reading** (11109), which the check took for a copy in the wrong place. A
reassignment had waited 5 s with every copy in sync, and the balancer had waited for it. A trial now waits until none is listed.

**The librdkafka worker aborted with a corrupt heap** (11209, 11503), each time as it destroyed a fenced producer that then had a
second write refused. A loop that does only that killed 7 of 8 processes within 35 s, and none of 8 when it kept the
producer a little longer. The worker now does.

**A Java consumer threw "Unexpected error from SyncGroup"** (seed 1, in the suite). Its coordinator changed between its join
and its sync, and the new one said that it was loading, which Java accepts for a join but not for a sync. It is now told to
join again. Test: `a_member_that_syncs_with_a_loading_coordinator_is_told_to_join_again`.

**librdkafka took a new epoch at a change of leader, again** (`crowded` seed 22803, in a later soak). This time its log showed why. Three
batches came back from the old leader one by one, and it sent the new one the first and the third. A gap early in an epoch got a
retriable answer only until the producer had written in that epoch. Now it does for all of the first ten seconds.
Story: `a_batch_that_overtakes_another_on_the_way_to_a_new_leader_may_try_again`.

## Once clusters lived long, and operators did more

Compressed batches, transactions on a compacted topic, topics that come and go, removed brokers, lost controllers and TLS
were new to these runs. They found these, and the small segments above.

**An unclean election hid nearly all that it lost.** We guessed it from the code, which only *preferred* a complete survivor, and
then tried it. A copy had jumped to the tail and was filling its gap when the other two disks failed. The command said that records
"from offset 300010 on" were lost, which meant none. In truth 298,000 were. Readers stopped at the gap for good, no follower could
complete, so writes never resumed, and the two intact copies were deleted when their disks came back. The gap is now named and written
off. Story: `so_is_a_gap_that_the_survivor_had_yet_to_fill`.

**A failed disk could not be reopened at once** (`sorting` seed 90007, after six minutes). It was reported as failed while one of its
threads still held the folder's lock, so `hawser disk open` said to stop the node. Opening now waits for those threads.

**A broker that was cut off said that a topic did not exist** (`changing` seed 33001). It was asked to delete one that had been made
since it last heard from the controllers. The client took it for gone, and it lived on. Such a broker now answers that it timed out.

**A controller's memory grew steadily**, from 3 to 12 MB in 48 minutes of moves. That looked like a leak, but it keeps its last
50,000 records for brokers that fall behind. In a longer run it levelled off at 19 MB.

The harness had one fault of its own (seeds 31014 and 32005). Its new group member kept asking to join under an id that an earlier
coordinator had only offered, where a real client starts over.

## On the last code

**Clocks that were days wrong lost and doubled records.** It was mended later, by [cluster time](cluster-time.md). Each of five brokers was set two days ahead, or a month or a year behind, for
a few seconds at a time. Eighteen partitions of young topics, with a retention of seven days, had their start moved past records that
were seconds old. Some retries were stored twice, and six producers were told that they were out of order. We read the causes from the
code, and did not isolate them. A record counts as at most an hour later than its broker's clock was, so what is appended during a
jump back is old once the clock is right. And producers expire by the same clock. Jumps shorter than both settings did no harm.

Our first runs with clock jumps passed, and we believed them. But the script had failed on negative numbers, and no clock had
jumped. We noticed only from its count of jumps. The later script logs the jump that it reads back from the clock.

**A Java consumer threw `StaleMemberEpochException`** (`secure` seed 41049, one of 130). Its log shows that it asked for offsets in
epoch 30 while the group went on to 32, and unsubscribed before the refusal came. The client retries that only while it is a member, so
its next poll threw. Reading offsets fences nothing, so the coordinator now accepts an earlier epoch.
Test: `a_member_whose_question_crossed_a_heartbeat_may_still_read_offsets`.

## After the oracles for deletion

**A Java consumer threw `UnknownMemberIdException`** (seed 7, once, on a machine with seven times more runnable threads than cores). Its request to
leave had timed out, it joined again under the same id, and a moment later the coordinator did not know it. Our guess, not proved, is that the
request to leave was served late. The consumer would have joined again by itself, but its OffsetFetch was refused first, and that it throws. OffsetFetch
now checks no membership at all. Story: `a_member_that_has_been_removed_or_is_behind_may_still_read_offsets`.

**`hawser verify` called sound replicas different**, for good, after a topic's policy had changed from `compact` to `delete` while one replica had
yet to compact. Test: `verify_accepts_a_replica_that_had_yet_to_compact_when_compaction_was_turned_off`.
