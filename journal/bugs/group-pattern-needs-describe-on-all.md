# A `--groups` pattern other than names or `PREFIX.*` needs Describe on `*`

Open. A cost of [the fix of a loss](promotion-passes-unseen-groups.md). Without that right, `billing-[0-9]+` holds up the promotion.

**Cause.** Only names and `PREFIX.*` are sampled by their own prefix.

**Test.** None that is expected to fail yet.
