# Records expire early if the controllers are restored from an older backup, and then from a newer one

Open in one case. Early expiry (P28, P30), which deletes acknowledged records.

**How it showed.** In seed 1000005700000997 on `2f2c448f`, an emptied controller began the cluster time again while every clock was 30 hours behind. A purge that was waiting stored that time.
The brokers then restarted, and the controller was restored from a backup of before all this. The purge seemed 30 hours old, so an abort marker went after 26 s of its day.
Stories showed the same for records, also with every clock right.

**Cause.** A restore or a salvage can set the cluster time back, and a second restore can bring it forward again. Whatever was stamped between the two then seems older by the difference.
A running broker notices the leap and allows for it, but brokers store no note of the time. So all of them must have restarted too.
A record's own timestamp keeps it for up to an hour more.

**Fixed, if the first recovery was a salvage.** The second sees that by the leap of the log's index, and counts every age from its own note of the time, as emptied controllers do.
So all that was stored by then is kept for a whole retention again. A backup that is 2^19 entries behind has the same effect.

**Open, if the older backup lacked no decision.** There is then no salvage, and nothing shows that the time had gone back. Brokers could store the last time that they were told, and report a leap after a restart too.

**The way round.** Controllers need no backup. Empty them, as [the runbook](../../docs/runbooks/disaster.md) says, and never restore them twice.

**Tests.** In `lost_time.rs`, `a_restore_to_before_a_salvage_under_clocks_that_were_behind_deletes_nothing` fails without the fix. `nor_does_it_if_the_older_one_lacked_no_decision` is expected to fail.
