# A topic that a pattern matched and the source hid went unnoticed, unless the mirror's user could describe the cluster

Status: fixed, lost data

It was not copied, and `create` and `promote` only said that there might be one. With that right [the promotion was refused](promotion-passes-a-hidden-topic.md), unless the topic's brokers or disks were down.

**Cause.** Take two sources that differ only in that one has such a topic. Metadata and the groups' offsets leave it out, a question by name is refused whether or not it exists, and DescribeLogDirs and DescribeAcls need the right.
We took that for a proof that no cure exists. It shows only that a cure must refuse both.

**Fix.** The promotion [refuses](../mirror-consent.md) unless the pattern spells out every name, every disk of the source has answered, or the source's ACLs show that the user may describe every name that matches.

**Left.** The last of these trusts DescribeAcls. An authorizer that keeps its rules elsewhere can still hide a topic whose brokers are all down.

**Tests.** `so_does_one_whose_user_may_not_describe_the_cluster`, `so_does_one_whose_only_broker_is_down_but_that_broker_alone_does_not`.
