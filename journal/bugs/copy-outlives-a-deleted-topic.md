# The copy of a topic that the source has deleted stays, and holds up the promotion

Status: not fixed

Beyond any cure. Found by a tester. Nothing is lost or misreported: `status`, `verify`, the metrics and `promote` name the topic. Its copy expires nothing, and must be deleted by hand.

**Proof.** A source that was restored from a backup older than the topic gives the same answers as one that has deleted it. The copy then has the only records, so P96 and P98 promise to keep it.

**Tests.** `a_topic_that_the_source_has_deleted_is_gone_after_the_promotion` is expected to fail. `a_copy_outlasts_a_restore_of_its_source_from_before_the_topic` guards the other case.
