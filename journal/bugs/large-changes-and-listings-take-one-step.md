# Creating one huge topic held up writes for one long step

Fixed by a limit. A stall. What [the parts and slices for many topics](many-topics-in-one-step.md) had left of the review's R19 and R21.

**How it showed.** The longest step grew in proportion to the partitions of one new topic, up to 300,000 replicas.
Creating 45,000 partitions on three brokers took 0.2 s of the controller's processor time and 0.3 s of each broker's.

**Cause.** A topic must appear with all its partitions, or producers would hash their keys differently. So parts and slices are of whole topics.

**Fix.** One step creates at most 10,000 partitions of three replicas, which is Kafka's own limit. It is checked in the controller, so it holds for CreatePartitions and the `hawser` command too.
The other way was a topic that is hidden while it grows. That needs a new state in the metadata, and a rule for a creation that a failover cuts short, to serve a request that Kafka refuses.

**What is left.** A Metadata request that names at most 100 topics, or asks for authorized operations, is still built in one step, as long as its answer.

**Tests.** `a_topic_whose_creation_would_take_one_long_step_is_refused_at_once` fails without the fix. It replaces an expected failure that asked for slices.
