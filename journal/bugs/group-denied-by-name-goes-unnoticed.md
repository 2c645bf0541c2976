# A group that was denied to the mirror's user by name went unnoticed, unless that user could describe the cluster

Status: fixed, lost data

Its offsets were not copied. The developer of [the fix for hidden groups](promotion-passes-unseen-groups.md) found it.

**Cause.** Without Describe on the cluster, ListGroups leaves such a group out and DescribeAcls is refused. Every other request about a group needs its name. So a source with one answers as a source without.

**Fix.** The promotion refuses unless the user has that right, or `--groups` spells out every name. We had rejected that, since a tenant of a shared Kafka may not get the right. A tenant can list its groups.

**Tests.** `a_group_that_is_denied_by_name_holds_up_the_promotion`, `a_pattern_of_groups_needs_the_right_to_describe_the_cluster_for_its_promotion`.
