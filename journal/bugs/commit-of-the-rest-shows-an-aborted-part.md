# The runbook's last commit showed a part of the transaction that had just been aborted

Status: fixed, wrong answer

Found by a tester of [the fix for a lost marker](torn-transaction-shows-in-other-partitions.md), with stock producers. It took a compacted topic, and a transaction in three partitions.

**How it showed.** One partition lost the marker, so the abort listed suspects in the other two. The operator aborted the right one in the second, and committed the rest by the producer id. That showed the same transaction's records in the third, for good.

**Cause.** An abort named the transaction for the whole cluster, but left its other lines listed. A plain topic hides such a transaction whatever is decided on its line. A compacted one went by the line alone. Our stories had only two partitions.

**Fix.** An operator's abort settles every line with that serial number, also one that is reported later. Where over 64 suspects have made it share a line, the search hides it by its serial number.
Compaction then takes it for committed there, so its keys can be left without a value, as the runbook warns.

**Cost.** A compacted partition no longer asks again about a transaction that the operator has aborted in another. It still does about one that only a loss has torn.

**Test.** `a_commit_of_the_rest_shows_no_part_of_the_one_that_was_aborted_in_another_partition`.
