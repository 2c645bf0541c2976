# An intact disk counts as gone if an empty one is at its path, and it cannot be opened at another

Status: fixed, lost data

Fixed. Lost data. What remains of [the bug with swapped mounts](swapped-mounts-pass-for-a-replaced-disk.md). Found by its fixer.

**How it shows.** A disk is replaced, the broker's mounts are swapped as well, and its intact disk fails to open, or opens late. After a crash of all holders, no election waits for that disk. Records are lost if the
other holders' disks have gone back too.

**Cause.** To the controller this looks exactly like one emptied disk beside one dead disk.

**Fix.** An empty disk at a path [proves nothing](../one-restart-rule.md). The partition waits for the old one, or for `hawser resume --empty-disks`.

**Tests.** `nor_is_a_disk_gone_that_cannot_be_opened_at_another_path_while_an_empty_one_is_at_its_own`.
