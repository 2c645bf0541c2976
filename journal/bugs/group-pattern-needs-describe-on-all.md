# A `--groups` pattern other than names or `PREFIX.*` needed Describe on `*`

Status: fixed, other

Fixed. A tester found this cost of [the fix of a loss](promotion-passes-unseen-groups.md): `billing-[0-9]+` held up the promotion for a user who could describe the prefix `billing-`.

**Cause.** The pattern was split by hand, and anything else was sampled by the empty prefix.

**Fix.** `regex-syntax` extracts the pattern's names and prefixes.

**Cost.** None.

**Tests.** `a_pattern_needs_only_the_right_to_its_own_prefix_and_says_what_that_cannot_show`, `a_pattern_is_sampled_by_its_own_names_and_prefixes`.
