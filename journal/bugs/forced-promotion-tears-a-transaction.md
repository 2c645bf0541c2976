# A forced promotion can show a part of a transaction

Status: fixed, wrong answer

Known since the mirror was built. It was long taken to be beyond any cure. The proof below shows that a copy cannot know, and not that it must show.

**Cause.** Each partition is copied by itself, so one may have a transaction's commit while another lacks even its records.

**Proof.** A transaction writes to A and B, the copy has its commit in A and nothing of it in B, and the source is lost. It cannot be made whole. A marker does not name its transaction's partitions, so the copy is the same as if it had written only to A.
To hide it is therefore to hide every commit that is later than what the slowest partition has. Those were acknowledged, copied, and perhaps read here. If one partition has halted, that is every transaction since.

| rejected by argument | why |
|---|---|
| Commit an open transaction if another partition has its producer's commit | More of its records may be missing here. And before transactions v2, Kafka's markers do not tell a producer's transactions apart |
| Put the commits that cannot be proved whole in doubt, as [a restore](../restores-in-doubt.md) does | That withholds whole transactions too, and from every `read_committed` consumer at the moment of the failover. A restored topic has had no readers, but a copy has: they may have read the part already. And the groups' offsets, which are copied by themselves, would still be ahead of it or behind |

**Tried.** [A prototype](../results/commits-held-back.patch) for a copy with one broker held each commit marker back until every fetcher had stored all up to that marker's timestamp.
Four producers wrote each transaction to three of six partitions, the source's three brokers were killed 20 ms apart, and the promotion was forced.

| build | runs that showed a torn transaction | torn | committed at the source |
|---|---|---|---|
| as it is | 5 of 6 | 17 | 9,260 |
| the prototype, on a far busier machine | 3 of 6 | 3 | 1,018 |

It failed. The source writes a transaction's markers one by one, so some never come. The promotion would also have to commit those, which needs markers that name their transaction, and clocks that agree. And one offline partition would stop the copying of all others.

**Fix.** The second of the rejected options, from feature level 7 on: [what cannot be proved whole is in doubt](../promotions-in-doubt.md).

**Cost.** After a failover, `read_committed` consumers wait for one more command.

**Tests.** `a_forced_promotion_shows_all_of_a_transaction_or_none`, and over seeded loads `a_transaction_is_in_doubt_in_all_its_copied_parts_or_is_whole_and_in_none`.
