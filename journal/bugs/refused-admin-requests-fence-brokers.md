# Huge admin requests got brokers fenced, although they were refused

Status: fixed, other

Fixed. A stall. The review's shell 6.

**How it showed.** A user without rights repeated a DeleteTopics of 480,000 names. Each took 0.9 s of a broker's thread, and writes stopped.

**Cause.** A request could have half a million items. An admin request does its work when the controller has answered, and only the step in which it arrived earned a rest.

**Fix.** A request has at most 131,072 strings and as many partitions, which is checked when it is decoded. An admin lane rests after each answer for seven times
the longest step that the request lived through, up to 3 s. One Metadata request creates at most 1,000 topics.

**Cost.** A larger request closes its connection. On a broker whose steps take over 10 ms for other reasons, admin requests follow each other more slowly.

**Tests.** `a_request_has_only_as_many_items_as_one_step_can_serve` and `an_admin_lane_rests_after_work_that_was_done_when_the_controller_answered`. Each fails with its rule
taken out. The review's script holds, but only because its request now closes the connection. It also holds with 131,000 names, and so does its control.

**Review.** Read only. 20,000 partitions fit every request that lists partitions. But the limit counts all strings, so one request can no longer carry 60,000 ACLs or SCRAM users,
or create 20,000 topics with three configs each. A stock admin client then sees only a closed connection, and must be given smaller lists.
