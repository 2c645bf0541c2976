# The status offered a loss where removing a broker would have lost nothing

Status: fixed, other

Fixed. A stop, and bad advice. The review's faults 3.

**How it showed.** One replica was out of sync, and then the other two brokers died, one of them for good. The partition stayed offline, and the status named only `elect-unclean`.

**Cause.** The wait is right, since a lone crashed holder may be old. But the advice did not know that removing the dead broker ends it.

**Fix.** The status asks the election rules what would happen if the absent brokers and disks were removed. If a replica would lead, it names those commands and no loss.

**Cost.** None.

**Tests.** `the_status_names_the_removal_that_ends_a_wait_and_offers_no_loss` and `two_doubtful_replicas_wait_for_the_third_until_its_broker_is_removed`. The old advice names neither command.

**Review.** Read only. Nothing was found.
