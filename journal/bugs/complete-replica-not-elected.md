# A replica that had every record was not elected

Status: fixed, other

Fixed. A stop. The review's K18 and K19.

**How it showed.** A follower died, nothing more was written, and the other two disks were lost. The follower came back complete, and the partition waited for an unclean
election. The same happened to a complete replica on a disk that another partition showed to be old.

**Cause.** A leader released a holder as soon as it could, whether or not a commit was waiting for it. And nothing could clear a replica on a discredited disk.

**Fix.** A leader releases a holder only when a commit needs that, when its disk is gone, or when a new coordinator waits for it. A replica in any state leads if it has
the batch at which a running broker, whose disk has failed, says that the commits end.

**Cost.** The first write to a partition that has been idle since a holder failed waits for one metadata change, and so needs the controllers. So does confirming its end offset.

One case cannot be cured. If a leader dies before its followers have heard of the last commit, its successor must release it to commit that record again, since only the dead disk knows whether it has it.
If the other disks are then lost, nothing that is left shows that they committed no more. The complete replica waits for `hawser elect-unclean`, which keeps all its records.

**Tests.** `a_replica_that_no_commit_has_gone_without_stays_a_holder` fails with the planted bug `release-a-holder-needlessly`.
`a_replica_on_an_old_disk_leads_if_running_brokers_vouch_that_it_lacks_nothing` fails if commit bounds are not recorded.

**Review.** Read only. Nothing was found.
