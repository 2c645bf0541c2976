# A topic that a mirror's source has deleted keeps a stale cut

Status: open

Found by a model that read the change, and shown on processes in two runs of two. Ten transactions wrote to `a` and `b`, and were copied. Three seconds later the source deleted `b`, whose copy stayed. Forty seconds later the source died. `promote --force` listed the ten in `b` only, and after `abort --restored`, `a` showed ten and `b` none.

It concerns about the last 30 s of transactions before the deletion. By reading, a topic that the mirror's user may no longer see does the same.

**Cause.** Cuts are recorded every 30 s, and later rounds lack the topic. So its cut stays behind, while the others' searches begin beyond those transactions' markers.

**A possible fix.** Where `Rounds::cuts` has no entry for a topic that an earlier proved round had, carry that round's ends along as settled, and record them.
