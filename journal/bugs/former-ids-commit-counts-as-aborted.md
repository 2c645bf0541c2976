# A lost commit marker counts as an abort, if its producer has since used many partitions and got a new producer id

Open. A wrong answer. What [a fix](forgotten-commit-counts-as-aborted.md) has left.

**How it showed.** In a test of the coordinator, a producer commits in one partition and then in 39 others, and runs out of epochs. The coordinator can then no longer name the first partition's marker.
Had that partition lost it in a skip, and been unable to ask until then, its leader would abort the transaction.

**Cause.** For the partitions that it no longer remembers, a coordinator knows the outcomes of the current producer id only. Under transactions v2 that id changes every 32,767 transactions.

**Fix.** None yet. Keeping the outcomes of every former id would let each record grow without bound, and keeping the last few only makes the case rarer.
After an unclean election in `__transaction_state`, a former id's outcomes [must not be guessed](stand-in-commits-a-lost-transaction.md) at all.

**Tests.** `a_commit_can_be_sent_again_after_many_partitions_and_a_new_producer_id` is expected to fail.
