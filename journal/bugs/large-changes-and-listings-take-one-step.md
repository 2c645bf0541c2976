# Creating one huge topic held up writes for one long step

Status: fixed, other

Fixed by a limit. A stall. What [the parts and slices for many topics](many-topics-in-one-step.md) had left of the review's R19 and R21.

**How it showed.** The longest step grew in proportion to the partitions of one new topic, up to 300,000 replicas.
Creating 45,000 partitions on three brokers took 0.2 s of the controller's processor time and 0.3 s of each broker's.

**Cause.** A topic must appear with all its partitions, or producers would hash their keys differently. So parts and slices are of whole topics.

**Fix.** One step creates at most 10,000 partitions of three replicas, which is Kafka's own limit. It is checked in the controller, so it holds for CreatePartitions and the `hawser` command too.
The other way was a topic that is hidden while it grows. That needs a new state in the metadata, and a rule for a creation that a failover cuts short, to serve a request that Kafka refuses.

**Listings.** A Metadata request that named at most 100 topics, or a denied one, or asked for authorized operations, was built in one step however large. Those are now built in slices too: the first kind from 32,000 partitions on.
One topic is still described in one step, and so is an answer that finds 16 others waiting. Such steps are rationed by the time that they take.

**Tests.** `a_topic_whose_creation_would_take_one_long_step_is_refused_at_once` fails without the fix. It replaces an expected failure that asked for slices.
The listings have `a_few_vast_topics_are_described_in_slices_with_the_parts_that_depend_on_who_asks`.
