# Deleting a topic did not free a disk that had no space left at all

Status: fixed, other

Fixed. A stop. The review's K15, storage 3, R9 and R12.

**How it showed.** Two topics shared the journal's files, and a burst of writes or another program took all the free space. One topic was deleted, and writes were refused for good.
In the same state a trim freed nothing after the last saved producer state (R12), and a new leader could not adopt its epoch, so it gave no end offset (R9).

**Cause.** A journal file is freed only after its live batches have been copied, which needs space. The reserve was only a threshold, and was looked at once a second.

**Fix.** Each disk has an `emergency` file of twice the size of its largest journal file. The journal grows only while that file is whole. Checkpoints, and the sorting of a full disk, shorten it when they find no space.
A full disk sorts one journal file at a time, and frees it before it begins the next. The journal may take three eighths of the file to reach a trim, a deletion or an adoption that waits behind other writes.
The free space is also looked at whenever the journal takes some.

If the writes that wait need more than that share, a trim still frees only what precedes the last durable save, and the rest once that has made room for them. A journal file that holds an uncommitted batch needed
[a further fix](uncommitted-batches-keep-a-disk-full.md). A program that takes every freed byte at once can [use up the emergency file](emergency-file-runs-out.md).

**Cost.** About 130 MiB of each busy disk, and 400 KiB of an idle one. A disk that is full when this release first opens it gets the file only once it has had space for it.

**Tests.** `a_delete_frees_shared_journal_files_although_there_is_no_free_space_to_sort_them`, `a_disk_that_fills_between_two_ticks_says_so_while_it_can_still_write`,
`a_trim_frees_what_follows_the_last_durable_save_although_the_next_is_stuck` and `a_new_leader_can_adopt_its_epoch_although_a_write_is_stuck` fail without the fix. The review's two scripts pass.

**Review.** Read, and both scripts were run again and hold. The previous release passes over files whose names it does not know, so it opens a disk that has the `emergency` file; the upgrade runbook now says to remove it. That was read, not run.
A folder with nothing but that file is refused as holding data, as one with only `standby` is. The tests that now withhold the file still check a disk that has none.
