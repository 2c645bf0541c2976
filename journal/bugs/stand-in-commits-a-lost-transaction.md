# A stand-in marker committed a transaction whose record an unclean election had lost

Status: fixed, wrong answer

Fixed. A wrong answer. Caused by [the stand-in](lost-marker-of-a-forgotten-partition.md), and found by its reviewer.

**How it showed.** In a story, an unclean election in `__transaction_state` lost the record of an open transaction. The producer's next instance wrote to three other partitions and then to that transaction's, which was thereby committed.

**Cause.** After such an election the transactional id gets a new producer id, so that its markers cannot end what the old one left open. But the old one's markers still became stand-ins as they were forgotten.

**Fix.** Only a marker of the current producer id becomes a stand-in.

**Cost.** A former id's lost marker was not made good in a forgotten partition, until [a later fix](former-ids-commit-counts-as-aborted.md).

**Tests.** `a_stand_in_commits_no_transaction_whose_record_an_unclean_election_lost` fails without the fix.

**Review.** Its story was run again, and with 0, 1, 32, 33 and 40 other partitions, with and without earlier aborts. The lost transaction stayed open in all ten.
With 40 its partition gets a stand-in of the new producer id, which ends nothing. The test was not run without the fix.
