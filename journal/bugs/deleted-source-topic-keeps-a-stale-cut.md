# A topic that a mirror's source has deleted keeps a stale cut

Status: fixed, wrong answer

Found by a model that read the change, and shown on processes in two runs of two. Ten transactions wrote to `a` and `b`, and were copied. Three seconds later the source deleted `b`, whose copy stayed. Forty seconds later the source died. `promote --force` listed the ten in `b` only, and after `abort --restored`, `a` showed ten and `b` none.

It concerns about the last 30 s of transactions before the deletion. By reading, a topic that the mirror's user may no longer see does the same.

**Cause.** Cuts are recorded every 30 s, and later rounds lack the topic. So its cut stays behind, while the others' searches begin beyond those transactions' markers.

**Fix.** For a topic that the source does not list, each round takes the ends of its copy. So its cut keeps up with the others. To carry the last round's ends along would have missed what was copied after that round, and would not have survived a restart.

**Test.** `no_transaction_is_in_doubt_only_in_a_topic_that_the_source_has_deleted`.
