# Once a disk had been retired, one dead broker at a restart of everything needed an operator

Status: fixed, other

Fixed. A stall, but no loss (P13, P14). A regression from [the wait for a late holder](skip-gives-up-a-late-holders-records.md), which was never released. Found by a tester of that fix.

**How it showed.** A disk was drained and taken out of its broker's `disks`, or it failed and its replicas were rebuilt. Any time later everything was restarted, without one other broker or disk.
Every partition with a replica there stayed offline until an operator removed that broker or disk.

**Cause.** Such a disk stays in the metadata. At each restart of the quorum it was noted as unheard, and since it was never shown, its broker counted as a second absent one for ever.

**Fix.** A disk is not noted if it was out of use and had no replicas before its broker's new process registered (`is_out_of_service` in `controller/src/state_machine/unheard.rs`).
A disk that is lost in the restart itself still counts, until it has no replicas and the elections are over.

**Cost.** A disk that a restored backup shows as empty and not open is not counted, although it may have been put to work since. It
[leaves its partition to a skip](idle-disk-of-a-backup-is-not-awaited.md), which is open. No format has changed.

**Tests.** `a_disk_that_was_out_of_service_before_a_restart_does_not_make_one_dead_broker_two` fails without the fix. The stories of the earlier fix are unchanged.

**Review.** On real processes, one dead broker at a restart of everything healed unaided in about 10 s, after a disk had been retired and after one had failed. A dead broker beside a disk that died in the restart still waited for the operator.
Restored controllers still waited for a late holder whose new follower was emptied or absent, and served its record. So they did when the emptied follower and the controllers were restarted once more meanwhile. The cost was not tried.
