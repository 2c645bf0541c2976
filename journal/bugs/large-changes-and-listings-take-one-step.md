# Creating one huge topic, and some large Metadata requests, each hold up writes for one long step

Open. A stall. What [the parts and slices for many topics](many-topics-in-one-step.md) have left of the review's R19 and R21.

**How it showed.** In a test, the longest step grows in proportion to the partitions of one new topic.
Creating 45,000 partitions on three brokers took 0.2 s of the controller's processor time and 0.3 s of each broker's, and `controller.max_replicas_per_broker` allows little more.

**Cause.** Parts and slices are of whole topics. CreatePartitions, DeleteTopics and the `hawser` command's own requests are not divided at all.
Metadata is built at once if it names at most 100 topics, one that is denied or one to create, if it asks for authorized operations, or while 16 other listings wait. With ACLs, the topics that a client may see are found in one step.

**Fix.** Narrowed. A part of a CreateTopics now ends at 2,000 partitions, or a 32nd of the request's if that is more, and a Metadata request that names many topics is built in slices.
None was built for one topic. It must appear with all its partitions, or producers would hash their keys differently, so the metadata would need topics that are hidden while they grow. Refusing a large topic would take away what works today.

**Tests.** `the_many_partitions_of_one_new_topic_are_taken_up_in_slices` is expected to fail. `the_metadata_of_many_named_topics_is_listed_in_slices` was too, and passes unchanged. Also `so_are_those_of_a_few_large_topics`.

**Review.** The slices for named topics [could leave out a broker that had just died](broker-dies-while-metadata-waits.md). By reading, each row is of one moment and every leader has an address.
Each part of a CreateTopics takes its author's rights anew, while a Metadata request keeps those that it came with. A request that names many topics can now wait behind 15 listings.
