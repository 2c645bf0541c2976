# A cluster that tiers by default could not mirror compacted or short-lived topics

Status: fixed, other

Fixed. A tester found that such topics were never created.

**Cause.** The controller refused the mixture of the source's policy and retention with this cluster's tiering.

**Fix.** Tiering gives way: a compacted copy is created untiered, and a local retention that exceeds the source's is set to it.

**Left.** A tiered copy cannot follow a source that turns compaction on later. The status says so, and the topic must be copied afresh.

**Test.** `a_cluster_that_tiers_by_default_copies_compacted_and_short_lived_topics`.
