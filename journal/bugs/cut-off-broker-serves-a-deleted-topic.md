# A broker that was cut off served a deleted topic, even after a new one had taken its name

Status: fixed, wrong answer

Fixed. A wrong answer. Found by a tester who cut links at random while topics were deleted and created.

**How it showed.** A partition's leader was cut off from the other nodes, but not from clients. The topic was deleted and created again. Until the cut ended, a client of that broker read the deleted records under the name of the new topic.

**Cause.** Committed records are served without asking anybody. Only the deletion of its topic undoes a commit, and the broker had not heard of it.

**Fix.** [One lease](../one-lease.md). The broker stops serving before the name is free.

**Test.** `a_cut_off_leader_serves_no_record_of_a_topic_that_was_created_again` was expected to fail, and passes.
