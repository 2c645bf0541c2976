# A retry was refused as out of order, by a search that was older than a truncation

Status: fixed, wrong answer

Found by a tester of [another fix to those searches](left-over-search-holds-up-a-retry.md), and older than that.

**How it showed.** A cut-off leader kept the unfinished search for a retry's original. Its log was truncated, the batch was stored at a later offset, and it led again. One retry then got `OUT_OF_ORDER_SEQUENCE_NUMBER`, and the next its offset.

**Cause.** The kept search began at the producer's latest batch in the log as it had been.

**Fix.** A search is taken up only in the leader epoch in which it was kept.

**Cost.** After a change of leader epoch, the search begins again.

**Test.** `a_search_is_not_taken_up_in_a_later_leader_epoch` shows the rule. The refusal itself was shown only on real processes.

**Review.** On real processes, the case that showed the bug now gives the retry its original offset, in 2 of 2 runs. One run with `LogAppendTime` gave the original offset and time. Changes of leader that come faster than a search can end were not tried.
