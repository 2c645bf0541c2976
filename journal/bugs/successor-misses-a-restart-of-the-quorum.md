# Restored controllers used offsets again if their first leader was replaced before its first decision

Status: fixed, lost data

Fixed. Lost data, and a stop that needed an operator. Found by the simulator's runs that spare no controller.

**How it showed.** In two seeds, restored controllers ended a change of voters that was in their backup, with one broker back, and then refused the other brokers' disks.
In a story, the first controller to be elected after a restore lost power within milliseconds. Under its successor, a replica that had been released acknowledged a second record at an offset.

**Cause.** After a restart of the quorum, a term is drawn at random. A controller that took over [noted the brokers as unheard](records-committed-on-two-branches.md), and made changes wait for half of them, only if its own term was such a one.
If that term's leader was replaced before its first decisions were in the log, the next term was an ordinary one, and neither was done.
And the wait for half of the brokers was only in the active controller's memory, so any failover ended it, and a client's change could [begin a second history](diverged-metadata.md).

**Fix.** The metadata image remembers a drawn term until an entry with decisions follows (`controller/src/image.rs`). A controller that takes over while most brokers are unheard waits for half of them too (`controller/src/first_disks.rs`).

**Cost.** A field in the controllers' snapshot at level 3. While most brokers have been absent since a restart of the quorum, each failover of the controller begins the five minutes again. Below level 3 no broker is noted as unheard, so there a failover still ends the wait.

**Tests.** `no_offset_is_used_again_if_the_first_restored_leader_dies_before_its_first_decision` and `changes_still_wait_for_half_of_the_brokers_after_a_failover` fail without the fix.
Also `a_restart_is_remembered_through_failovers_and_snapshots_until_something_is_decided`.

**Review.** On real processes, a proxy held back the first decisions of the restored controllers, and their leader was killed. An offset was used again in both runs without the fix, and in neither with it.
With two of five brokers back, a new topic waited through two failovers, and was created once a third was back. Without the fix the first failover let it through. No new bug was found.
