# `hawser verify` passed a copy whose configs, groups or rights differed from its source's

Status: fixed, wrong answer

Fixed. Found in a review of [what a mirror compares](../mirror-difference.md). It also passed a mirror that lacked a whole topic, or, as a tester found, partitions.

**Cause.** It had a comparison of its own, of records and log starts.

**Fix.** If it is asked about all of a mirror's topics, it also reports the `Progress` that `status` and `promote` go by.

**Cost.** It waits up to 12 s for a difference to pass.

**Tests.** `verify_of_one_topic_counts_its_sources_partitions`, `verify_names_the_configs_groups_and_topics_that_would_hold_up_a_promotion`.
