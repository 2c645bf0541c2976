# An unclean election hid at most 1,000 torn transactions of a partition

Status: fixed, wrong answer

Fixed. A wrong answer. Found by reading.

**How it showed.** An operator gave up batches of more than 1,000 transactions. A `read_committed` consumer got what was left of the further ones, and the command did not name them. Of 1,001 that were open at once, it got all.

**Cause.** A replica reported only the first 1,000 that were to be [hidden](given-up-batch-tears-a-transaction.md), to bound its heartbeat. Its disk also kept the headers of only 1,000 corrupt batches,
and one that is missing [leaves doubt](torn-transaction-is-not-always-hidden.md) about every transaction that was open there. Nor was a transaction hidden that reached beyond the 1,000 gaps that a report has room for.

**Fix.** The disk keeps every such header, and the replica reports every transaction that has a batch in one of its reported gaps. One election still gives up only 1,000 gaps, and the next one hides what the further gaps tear.
A follower's report passes over gaps that were given up already, since they would crowd out those that the next election needs.

**Cost.** The checkpoint grows by a header for each corrupt batch, until retention deletes its offset. The heartbeat, the partition's metadata and the command's answer grow with the torn transactions,
and a `read_committed` fetch goes through that list. No format changes. None of it was measured.

**Tests.** `any_number_of_torn_transactions_are_hidden` was an expected failure. `so_are_those_of_more_gaps_than_one_election_gives_up` is new.
`a_transaction_that_reaches_beyond_the_reported_gaps_may_lack_only_what_a_follower_has` has moved from the controller to the replica's search, which now makes that choice.

**Review.** Not broken, on real processes. Transactions lost a batch in up to 6,000 gaps on three replicas, which took an election for each thousand, and 40,000 lost one in a single gap on one replica. That command's answer had 2.5 MB.
A stock `read_committed` consumer got every whole transaction and nothing of a torn one, also after a blackout. The moved test still refuses a transaction whose only lost batch lies beyond the report, but no longer covers the controller.
