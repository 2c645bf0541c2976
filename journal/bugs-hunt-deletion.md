# A second look at everything that deletes or forgets

Date: 2027-01-04. Status: current.

The [cluster time](cluster-time.md) and the [committed log start offset](log-start-offset.md) were read by someone who had not written them.

## A full file system stopped the controllers for good

Retention and `DeleteRecords` had come to need a commit by the controllers. On a file system that they share with brokers, their 1 MiB of
ballast lasted for 258 writes of one block each. After that nothing could be committed, so nothing could free space, not even deleting a topic.
A restart needed space for a second copy of the log, too. `cargo test -p hawser --test processes full_file_system` showed it on a real ext4.

More ballast would only have put it off, and space that is released can be taken by others. The store now has two files, each filled with zeros
to the size that the log reaches between snapshots, and overwrites them in turn. To keep them small, `controller.snapshot_bytes` fell from
4 MiB to 1 MiB. A copy-on-write file system needs free space even to overwrite, and there the controller still waits.

That test then failed in 16 of 64 runs on a loaded machine, for a second reason. Small batches that had not been flushed when the disk filled were
taken for a gap, so the large ones after them, which had gone straight to their segments, could not expire for another hour. Such batches are now
dated by their own timestamps.

## The cluster time

| what went wrong | the cure |
|---|---|
| A broker that was added while every clock was ten days behind made the cluster believe them at once, since more clocks agreed than ever before. Records were then stamped ten days old | Once three clocks have vouched for the time, no number overrules it |
| A salvage dropped the surviving controller's note of the time, so a leap of every clock deleted records at once | The note is kept |
| A controller that was paused for 100 s and stayed active ran 100 s behind, and retention with it, for over an hour | A pause of up to five minutes counts as time that has passed, as an outage does |

## The cost of log start offsets

Each request became an entry of its own, and each entry is a message to every broker: 200 proposals in a second made 200 entries. They are now
gathered for 50 ms. Each of them also emptied every broker's cache of Metadata answers, which do not contain the start.

After that, six brokers on a busy machine were given 20,000 partitions with `retention.ms=1000` and `segment.ms=1000`, and four rounds of 60,000 keys
by `hawser produce`, in a dev build. In those 28 s the active controller used 1.5 and 1.6 s of CPU (two runs). In the first run a killed broker's 3,334
leaders were moved in 20 ms. In the second, all 19,007 partitions that had been written were empty 7 s later, and the log's file was 4.9 MB. 150 brokers were not tried.

## Found sound

- A start is a record of its own, and leaves the partition epoch alone, so it voids no change to the ISR. A salvage may lose it, as the guarantees say.
- After an unclean election the log may end before the committed start. New records at those offsets survive restarts and can be deleted in their turn
  (`processes/log_start.rs`; the simulator's checks cannot follow a log that is cut short).
- A broker that starts while no majority agrees lets nothing expire by age, and stamps nothing earlier than the steady time.
- Storage still gets the wall clock, but only the scrub reads it, to date its last pass.
- A purge looks back 1,000 offsets for the last record. More than that can follow it only as markers and aborted records, and then no reader is
  given the record at the end offset minus one in Kafka either.
- faust-streaming 0.15.3 with aiokafka 0.13.0 recovered a table whose compacted changelog ended in a tombstone that was past `delete.retention.ms`.
  With aiokafka 0.12 it does not start, since it then sends CreateTopics version 1, which Hawser does not serve.
