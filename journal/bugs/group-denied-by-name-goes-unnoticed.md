# A group that is denied to the mirror's user by name goes unnoticed, unless that user may describe the cluster

Status: not fixed

Beyond any cure with those rights. Its offsets are not copied. The developer of [the fix for hidden groups](promotion-passes-unseen-groups.md) found it.

**Proof.** Take two sources that differ only in that one has such a group. Without Describe on the cluster, ListGroups leaves it out and DescribeAcls is refused. Every other request about a group needs its name, and `__consumer_offsets` needs a right of its own.
So both give the same answers, and a mirror that refuses one refuses every migration with those rights.

**What was done.** The runbook lists Describe on the cluster. With it the group is listed, its offsets are refused, and `promote` refuses and names it. So it does if `--groups` spells the name out.
Otherwise `create` and `promote` say what they cannot see.

**Rejected.** Demanding that right: it would stop each move that follows the earlier runbook, and a tenant of a shared Kafka may not get it.

**Tests.** `a_group_that_is_denied_by_name_holds_up_the_promotion`, `a_pattern_needs_only_the_right_to_its_own_prefix_and_says_what_that_cannot_show`.
