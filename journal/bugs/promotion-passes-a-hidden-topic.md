# An unforced promotion passed a topic that the mirror's user could not see

Status: fixed, lost data

Fixed for a topic that `--topics` spells out, and for every topic if that user may describe the cluster. Found by a tester. [The rest was fixed later](hidden-topic-goes-unnoticed.md).

**Cause.** Metadata leaves such topics out without an error.

**Fix.** The mirror asks for each named topic, and a refusal holds up the promotion. With Describe on the cluster, `create`, `status`, `verify` and `promote` also send DescribeLogDirs to each broker.
Kafka and Hawser answer that with every topic on their disks, whatever the user's rights to it. Each one that matches and was not listed is asked for by name.

**Wrong guess.** That no answer to such a user names a hidden topic.

**Cost.** One more listing from each broker for each look of a command. The mirror's own threads do not send it, so no metric shows such a topic. A mirror whose pattern is wider than its user's rights needs `--exclude`.

**Tests.** `a_hidden_topic_holds_up_the_promotion_whether_it_is_named_or_only_possible`, `a_hidden_topic_that_only_matches_holds_up_the_promotion`, `a_topic_that_kafka_hides_from_a_pattern_is_named`.
