# A topic that a pattern matches and the source hides goes unnoticed, unless the mirror's user may describe the cluster

Status: open

Open. It is not copied, and `create` and `promote` only say that there may be one. With that right [the promotion is refused](promotion-passes-a-hidden-topic.md).

**Proof.** Take two sources that differ only in that one has such a topic. Metadata and the groups' offsets leave it out, a question by name is refused whether or not it exists, and DescribeLogDirs and DescribeAcls need the right.
So a mirror that refuses one refuses every move with a pattern and the rights of the earlier runbook.

The same holds if the source does not serve DescribeLogDirs. A hidden topic whose replicas are all on brokers or disks that are down is missed too, and then nothing is said.

**Test.** `so_does_one_whose_user_may_not_describe_the_cluster` is expected to fail.
