# A restore of more than the disks hold fills them

Open. Found by a tester (P109). Repeating it with `--set local.retention.ms=1000` ends it.

**Cause.** Ages count from the restore, so the local retention frees nothing meanwhile.

**Tried.** [Setting `local.retention.bytes`](../results/restore-with-a-local-limit.patch) to a quarter of the free space. A disk with 48 MiB free still filled within 2 s, and the test timed out. The copy probably has to wait for its own uploads.

**Test.** Only the one in that patch.
