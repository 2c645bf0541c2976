# A `--groups` pattern other than names or `PREFIX.*` needed Describe on `*`

Status: fixed, other

Fixed. A tester found this cost of [the fix of a loss](promotion-passes-unseen-groups.md): `billing-[0-9]+` held up the promotion for a user who could describe the prefix `billing-`.

**Cause.** The pattern was split by hand, and anything else was sampled by the empty prefix.

**Fix.** `regex-syntax` extracts the pattern's names and prefixes.

**Cost.** None.

**Tests.** `a_pattern_of_groups_needs_the_right_to_describe_the_cluster_for_its_promotion`, `a_pattern_is_sampled_by_its_own_names_and_prefixes`.
