# Creating many partitions, changing many configs, and listing all topics each hold up writes for one long step

Open. A stall. Parts of the review's R19 and R21.

**How it showed.** In tests, a broker's longest step grows in proportion. For 8,000 things it makes 1.2 million allocations to create them as topics, 48,000 to change their configs, and 40,000 to list them.
Creating 45,000 partitions on three brokers took 0.2 s of the controller's processor time and 0.3 s of each broker's, and `controller.max_replicas_per_broker` allows little more.

**Cause.** The controller decides a request in one step, a broker applies a change of the metadata in one, and Metadata is built in one.

**Fix.** None yet. Metadata needs a cursor, as the listings [of groups](listings-and-deletions-in-one-step.md) and [of ACLs](acls-listed-in-one-step.md) have, although Metadata should stay a picture of one moment. A broker would have to take up new replicas some time after it has applied their records.

Three ways were thought through, and none was built. A cursor for each Metadata request lets every connection hold most of an answer, and an answer that spans a change cannot be cached, just when thousands of clients ask after a failover.
Encoded rows that all requests share avoid both, but a row that is not dropped in time names the wrong leader. To forward a large change in parts would slice it for the controller, but not the broker's work on the request and its answer, nor one huge topic.

**Tests.** `many_new_partitions_are_taken_up_in_slices`, `many_configs_are_changed_in_slices` and `the_metadata_of_all_topics_is_listed_in_slices` are expected to fail. They measure the broker's steps, and not the controller's.
