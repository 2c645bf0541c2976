# Bugs found in the log-structured store

Date: 2027-01-05. Status: current.

Someone who had not written the new storage ported the old stories to it, read it as an adversary, and widened its model test. A story
about committed batches now runs twice: with the batches in the journal, and in segments. Each test below was seen to fail without its fix.
They run with `cargo test -p hawser-storage --test disk`.

## Found while it was written

| Bug | Fix | Test |
|---|---|---|
| Intact frames beyond a sealed file's end entered a rebuilt index, and were taken for the real batches | A sealed file is cut at its end, and rebuilding stops at the link to the next file | `the_intact_frames_of_a_torn_write_are_never_sorted_in_place_of_the_real_batches` |
| A trim released the segment that a fill was continuing | The catalog knows which files are growing | `a_trim_does_not_free_the_segment_that_a_fill_is_continuing` |

## Found by the old stories

| Bug | Fix | Test |
|---|---|---|
| A disk that was full when it was opened never said so | What is found during opening is delivered afterwards | `a_full_disk_can_be_opened` |
| The scrub sized its pass by the batches, but read the journal's padding too, so it overran its period | It counts whole files | `the_scrub_speeds_up_to_end_a_pass_within_its_period_and_says_how_far_it_is` |

## Found by reading

| Bug | Fix | Test |
|---|---|---|
| **Lost batches.** Recovery does not know a topic's `segment.bytes`, so it can continue a segment whose file a trim has removed. Sorting made that file again, but fsynced the folder only for a write at position 0. A power loss then took the file, after the journal had been freed | The folder is fsynced whenever the file is empty | `batches_sorted_into_a_segment_whose_file_was_removed_outlast_a_power_loss` |
| **Lost batches.** After lost writes the journal goes on in a file with a later number. Until the files in between had been removed, a walk read them as part of the log. Their batches have the same offsets as the new ones, which were then reported corrupt | Files outside the chain count as empty | `what_followed_lost_writes_is_never_taken_for_the_batches_that_replace_them` |
| When sorting looked in vain for a segment's last batches, it left the segment beginning after its own end. The loss was never reported | The beginning cannot pass the end | `batches_that_vanish_with_their_journal_file_become_a_gap_when_sorting_looks_for_them` |
| A group commit whose header had a newer feature level was taken for a torn tail, and overwritten | The disk is refused | `an_intact_entry_of_a_newer_build_is_refused_and_the_disk_left_untouched` |
| Corruption passed for a torn tail if the first write in the next file was corrupt too, or the only later header had a flipped bit | Every block of the later files is looked at, and one flipped bit is tolerated | `corruption_is_not_a_torn_tail_while_any_later_group_commit_can_be_found` |
| A corrupt uncommitted marker is made again from its header. Once committed it became a gap that the broker was never told of | It enters its segment, where a read or the scrub reports it | `a_corrupt_uncommitted_marker_is_served_or_reported_once_it_is_committed` |
| Writes that waited for a checkpoint which did not fit kept a trim behind them from freeing anything | That counts as being out of space | `a_trim_frees_a_full_disk_although_writes_wait_for_a_checkpoint_that_does_not_fit` |

One more change has no test. An index is now removed before it is written again, since a torn write over an older one could have given
a replica the runs of another.

## Found by the tests of the whole system

| Bug | Fix | Test |
|---|---|---|
| A full disk never freed the deleted batches in its open journal file, because sealing that needs space for the next one | A small `standby` file is kept. A full disk whose journal is wasteful seals at once, and goes on in that file if it can make no other | `a_topic_can_be_deleted_however_long_it_has_been_full`, on real processes |
| **Lost records**, in the broker. If a disk failed at the write that closed it, the broker exited before it had sent that disk's final commits, and a replica that had been restored from an older image could lead. The old store happened to meet the story's fault earlier, which hid this | The broker waits, for at most two seconds, until the metadata shows the failure | `a_broker_whose_disk_fails_as_it_is_being_closed_still_tells_what_was_committed`, in the simulator |
| A segment can come to span a file that was freed while its replica was quiet. That file was kept as a spare without its index, so the next read scanned all of it. The simulator's coverage showed rebuilt indexes in 130 of 500 runs, far more than had faults to explain them | A spare keeps its index | `a_read_does_not_scan_a_freed_journal_file_that_lies_between_its_batches` |

The simulator's stopwatch had stood still too. Two runs in five now have devices that stall, and the pacer spaces group commits in about a third of all
runs. Journal files and indexes are also deleted and blanked. In a build that drew mostly those faults, full disks and power losses, three of about 2,000 seeds
had a read that never ended. With the fixes under "Found by reading", one of which has that symptom, the same build passed 2,000 seeds. The three were not traced further.

## The model test

Its slow disk had never been slow: the file system that interleaves the work queues did not pass the stopwatch on, so no turn ran out and
the pacer never saw a stall.

Its wide runs now add topics' segment sizes, compaction, `Forget`, reads of headers, failed fsyncs, stalls, lost blocks, and deleted and
shortened files. 1,500 seeds of each of the three passed (`SEEDS=1500`). With the third bug above put back they fail at seed 20, on a disk
that never comes to rest. With the first put back, 400 seeds still pass, so only its story guards it. No record in the model has a key,
so it checks how compaction replaces segments, and only stories check what it drops.

## The fuzz target

`cargo run -p hawser-fuzz -- broker-disk` replaces frames or the checkpoint of the golden disk, computes their checksums again, and then opens,
reads, sorts and scrubs it. libFuzzer found nothing in its first 160,000 inputs, since it seldom makes a large number that is still valid CBOR.
Setting each number in turn to 0, 23, 2^40 and 2^64 - 1 gave 3,272 inputs, of which 59 panicked, hung or aborted.

Most had a checkpoint that contradicted itself, such as an extent without its segment. Only bad memory or a bug can write one with a good
checksum, but it would have crashed the broker at every start. Such a checkpoint now counts as corrupt, a segment in the journal is checked in
the same way, and no large buffer is allocated for bytes that a file lacks. Eight of the inputs are kept as regressions. The rest overflowed
a counter near 2^64. Storage does not guard against that, and the target keeps numbers below 2^56.

## Limits that remain

These were found by reading, and have no test.

- A trim that is stuck on a full disk frees batches only up to the last durable save of the producer state. The old design could free
  the rest too. The disk asks for a save every file or two, so little is held back.
- Journal files are freed by a checkpoint, and shared ones only after sorting. If another program takes the last byte of a disk on which
  nothing is sorted, a delete frees nothing until there is space to sort the oldest file. This and the stuck trim [have been fixed since](bugs/full-disk-has-no-room-to-sort.md).
- The scrub goes by a journal file's index. If a file and its index are both lost while the disk is open, only a read, sorting or a restart notices.
- A survey, which runs on each tick with changes, and the encoding of a checkpoint go through every segment under the state machine's lock.
