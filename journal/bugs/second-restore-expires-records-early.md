# Records expired early if the controllers were restored from an older backup, and then from a newer one

Status: fixed, lost data

Fixed. Early expiry (P28, P30), which deleted acknowledged records.

**How it showed.** In seed 1000005700000997 on `2f2c448f`, an emptied controller began the cluster time again while every clock was 30 hours behind. A purge that was waiting stored that time.
The brokers then restarted, and the controller was restored from a backup of before all this. The purge seemed 30 hours old, so an abort marker went after 26 s of its day.
Stories showed the same for records, also with every clock right.

**Cause.** A restore or a salvage can set the cluster time back, and a second restore can bring it forward again. Whatever was stamped between the two then seems older by the difference.
A running broker notices the leap and allows for it, but brokers store no note of the time. So all of them must have restarted too.
A record's own timestamp keeps it for up to an hour more.

**Fix.** One rule: a note of the time is good only for the stamps of its own log's terms. A salvage that finds any other term, or has heard too few brokers to tell, counts every age from its own note.

For that, a term must leave a trace as a structural change does. Brokers store each new term at once, and a running one sets its stamps back only once half of them have.
A process that starts in that term leads only in a new epoch, which its followers store before its records. Controllers that lack the term then see that they have lost decisions, and salvage.

| option | why not |
|---|---|
| Go by a leap of the log's index, as the first fix did | It shows an earlier salvage, but not a restore that lacked no decision |
| Begin all ages again at each restart of the controllers | A cluster that is restarted more often than its retention would delete nothing |
| Brokers store the last time that they were told | A leap looks just like their own downtime |

**Cost.** A change of controller costs each broker one small fsync on two disks, for which no write waits. After a restore to before a change of controller, all that is stored is kept for a whole retention again.
That restore is now a salvage even if every broker has restarted, so it waits for all of them, or for `hawser controller recover`.

**Limit.** The trace is as safe as a structural change. It is missed if an operator goes on without every broker that has it, or all their copies are lost too.

**Tests.** In `lost_time.rs`: `nor_does_it_if_the_older_one_lacked_no_decision` was expected to fail. `nor_does_it_if_the_brokers_heard_the_older_ones_time_and_never_its_term`
covers the wait for half of the brokers, and `no_two_recoveries_in_a_row_delete_a_record_early_or_keep_it_for_good` tries 36 pairs of recoveries.
