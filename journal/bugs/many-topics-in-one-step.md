# Creating, changing or listing many topics held up writes for one long step

Status: fixed, other

Fixed. A stall. Parts of the review's R19 and R21. [Some large requests still take one step.](large-changes-and-listings-take-one-step.md)

**How it showed.** In tests, the longest step grew in proportion. For 8,000 topics a broker made 1.2 million allocations to create them and 40,000 to list them, and the controller made 200,000 to change their configs.

**Cause.** The controller decides a request in one step, a broker applies the change and builds its answer in one, and Metadata was built in one.

**Fix.** A broker forwards CreateTopics and both requests that alter configs in parts of at most 1,000 topics, one after another (`admin/parts.rs`).
A large Metadata answer for all topics is built in slices of about 4,000 topics and partitions (`metadata/slices.rs`). One is built at a time, and all the requests that ask the same share it, so the memory does not grow with the connections.

**Cost.** Each part takes a commit of its own, and has the request's whole timeout. The limit of 300,000 new replicas now holds for each part.
A listing takes 4 ms or one step for each slice, and may wait for 15 others. If the metadata changes meanwhile, its topics are of slightly different moments, none earlier than the request. Neither speed was measured.

**Tests.** `many_new_partitions_are_taken_up_in_slices`, `many_configs_are_changed_in_slices` and `the_metadata_of_all_topics_is_listed_in_slices` were expected failures, and now count the controller's steps too.
Also `each_topic_of_a_request_in_parts_gets_the_answer_that_it_would_get_at_once`, `all_topics_in_slices_are_what_they_would_be_at_once_in_every_version` and `a_listing_of_all_topics_that_spans_a_change_is_given_to_no_later_request`.

**Review.** A listing [could be cached without a deleted topic's row](listing-answers-a-request-by-name.md). No picture from before a request was found: a request joins only a listing that has not begun, or since whose beginning nothing has changed.
A change never restarts a listing, and each slice adds the brokers that are up, so every leader has an address. Rights are checked when the request comes, and a revocation does not stop a listing that waits. The connection's later requests wait for it.
`validate_only` counts no topic against the limits, in parts or not. If a failover loses the reply to a part, that part and the later ones time out, and only the later ones are said not to have been sent.
All that was read, and not run across a failover. `no_part_is_sent_after_one_that_has_timed_out` now covers a controller that stalls.
