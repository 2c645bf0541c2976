# An unclean election chose a log that corruption had cut short over one that had the acknowledged record

Status: fixed, lost data

Fixed. Lost data (P40). Found by a reader who had seen no reports.

**How it showed.** A leader acknowledged a record and stopped. Its followers adopted the next epoch, released it, and crashed before their disks had noted the commit. One disk
was lost, and on the other that record was corrupt. The unclean election chose that last replica, and deleted the former leader's, which was running and intact.

**Cause.** Among replicas without gaps the later leader epoch won. A log that recovery has cut keeps the epoch that it had adopted.

**Fix.** A replica that ends before what another such replica knows to be committed is not chosen (`controller/state_machine/unclean.rs`).

**Cost.** None. Batches of an earlier epoch that no replica knows to be committed still do not count, since they may have been replaced.

**Test.** `an_unclean_election_prefers_known_commits_to_a_later_epoch_whose_log_was_cut` failed before the fix.

**Review.** Read only.
