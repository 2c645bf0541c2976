# A shortage of memory for two seconds failed sound disks for good

Status: fixed, other

Fixed. A stop. The review's K20.

**How it showed.** Fsyncs failed with `ENOMEM` on three brokers. Long afterwards all three disks were offline, and the status suggested an unclean election.

**Cause.** A failed fsync cannot be repeated, and nothing opened a disk again.

**Fix.** The node notes whether a write or an fsync failed for a shortage, or an fsync for lack of space. If so it opens the disk again each second, through the usual recovery, until that works. A controller starts again from its store in the same way.

**Cost.** The disk's replicas are doubtful afterwards, as after a crash.

**Tests.** `disks_whose_fsyncs_ran_out_of_memory_come_back_unaided`, which times out if the failure is not noted.

**Review.** Read only. Nothing was found.
