# A topic that a mirror's source has deleted keeps a stale cut

Status: open

Found by a model that read the change, and shown on processes in two runs of two. Ten transactions wrote to `a` and `b`, and were copied. Three seconds later the source deleted `b`, whose copy stayed. Forty seconds later the source died. `promote --force` listed the ten in `b` only, and after `abort --restored`, `a` showed ten and `b` none.

It concerns about the last 30 s of transactions before the deletion. By reading, a topic that the mirror's user may no longer see does the same.

**Cause.** Cuts are recorded every 30 s, and later rounds lack the topic. So its cut stays behind, while the others' searches begin beyond those transactions' markers.

**A possible fix.** Where `Rounds::cuts` has no entry for a topic that an earlier proved round had, carry that round's ends along as settled, and record them.

**A fix that was undone.** In `41db9720` each round took the ends of such a topic's copy, so that its cut kept up. A tester then let one of its partitions lag while the source deleted it.
The forced promotion named nothing as in doubt, and `read_committed` showed 10 of 20 transactions with two of their three records, in two runs of two. That is worse, since nobody is told.
A copy's end proves nothing unless every copy has reached the source's last ends, which are unknown once the topic is gone. So the doubt must spread to the other topics instead.

**Test.** `no_transaction_is_in_doubt_only_in_a_topic_that_the_source_has_deleted` is expected to fail.
