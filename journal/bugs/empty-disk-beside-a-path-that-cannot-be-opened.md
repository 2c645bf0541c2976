# An intact disk counts as gone if an empty one is at its path, and it cannot be opened at another

Open. Lost data. What remains of [the bug with swapped mounts](swapped-mounts-pass-for-a-replaced-disk.md). Found by its fixer.

**How it shows.** A disk is replaced, the broker's mounts are swapped as well, and its intact disk fails to open, or opens late. After a crash of all holders, no election waits for that disk. Records are lost if the
other holders' disks have gone back too.

**Cause.** To the controller this looks exactly like one emptied disk beside one dead disk.

**What was tried.** The old disk counted as failed, and not as gone, while any path of its broker could not be opened. That closed this case. But then a partition waited for an operator when a broker
had an emptied disk beside one that was dead for good, and seed 770 of the simulator did not recover. Waiting only for paths that are still opening needs a judgment at every heartbeat, which is
[unsafe after a salvage](recovered-metadata-awaits-a-replaced-disk.md).

**Test.** `nor_is_a_disk_gone_that_cannot_be_opened_at_another_path_while_an_empty_one_is_at_its_own` is expected to fail.
