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
