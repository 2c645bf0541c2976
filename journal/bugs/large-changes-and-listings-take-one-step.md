# Creating a huge topic, and naming very many in a Metadata request, each hold up writes for one long step

Open. A stall. What [the parts and slices for many topics](many-topics-in-one-step.md) have left of the review's R19 and R21.

**How it showed.** In tests, the longest step grows in proportion to the partitions of one new topic, and to the topics that a Metadata request names.
Creating 45,000 partitions on three brokers took 0.2 s of the controller's processor time and 0.3 s of each broker's, and `controller.max_replicas_per_broker` allows little more.

**Cause.** Parts and slices are of whole topics, and a part has 1,000 however large they are. CreatePartitions, DeleteTopics and the `hawser` command's own requests are not divided at all.
Metadata is built at once if it names its topics, if it asks for authorized operations, or while 16 other listings of all topics wait. With ACLs, the topics that a client may see are found in one step.

**Fix.** None yet. A topic must appear with all its partitions, so a broker would have to take up new replicas some time after it has applied their records.
Named topics were left out of the queue for listings on purpose: a client can vary its names without end, and so make every producer of a large topic wait behind it.

**Tests.** `the_many_partitions_of_one_new_topic_are_taken_up_in_slices` and `the_metadata_of_many_named_topics_is_listed_in_slices` are expected to fail.
