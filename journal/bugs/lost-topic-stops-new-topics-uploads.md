# If every tiered topic lost all its objects, no new topic uploaded

Status: fixed, other

**Found by.** A tester of the fixes to tiering.

**How it showed.** The only tiered topic lost its one upload. A new topic uploaded nothing until DeleteRecords gave the lost records up.

**Cause.** That looked like a wrong store that all brokers were given together.

**Fix.** The first upload that succeeds leaves a mark beside the signs. A store with that mark is no wrong one.

**Cost.** One put. A store that `f8a60b92` filled gets the mark with its next upload.

**Tests.** `the_loss_of_all_objects_of_the_only_topic_stops_no_other_topics_uploads`. `nothing_is_uploaded_to_a_wrong_store_that_all_brokers_have` guards the other side.
