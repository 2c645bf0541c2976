# A lost commit marker counted as an abort, if its producer had since used many partitions and its coordinator had skipped offsets too

Status: fixed, wrong answer

Fixed. A wrong answer. What [a fix](forgotten-commit-counts-as-aborted.md) had left, beside [the case of a new producer id](former-ids-commit-counts-as-aborted.md). Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** In a story, a partition lost a commit marker in a skip. Before its leader could ask for that, the producer committed in 40 other partitions, and the coordinator's log skipped offsets too.
The leader then aborted the committed transaction.

**Cause.** The coordinator remembers the last marker of 32 earlier partitions, and gives a stand-in for the others. After a skip of its own it gave none, since what is open there may be a transaction whose record it has lost,
and that [must not be committed](stand-in-commits-a-lost-transaction.md).

**Fix.** Before such a transaction wrote, its partition took the stand-in of that moment, or a later marker. So the stand-in that survived the skip cannot end it. Only one that moves on can, as more partitions are forgotten.
The coordinator therefore seals its stand-in at a skip, and forgets none of the markers that it remembered there. A partition is given the sealed stand-ins first, and then the abort marker that ends what was lost.

**Cost.** Each skip of a coordinator's log adds to the records of its transactional ids, until they get a new producer id: the sealed stand-in with its list of aborts, and about 40 bytes for each remembered partition that is not used again.
A forgotten partition appends each sealed stand-in once. The record gained a field within feature level 3.

**Tests.** `a_skipped_commit_is_sent_again_after_many_partitions_and_a_skip_of_its_coordinator` was an expected failure, and `a_skipped_marker_keeps_its_outcome_though_its_producer_goes_on_after_skips_of_its_coordinator` fails without the fix too.
Their controls are `a_stand_in_commits_no_transaction_whose_record_a_skip_lost` and `a_sealed_stand_in_commits_no_transaction_whose_record_an_earlier_skip_lost`.

**Review.** By reading only, with one skip and several, and with partitions that were remembered, forgotten and used again. No way was found for a stand-in to commit a transaction whose record was lost.
