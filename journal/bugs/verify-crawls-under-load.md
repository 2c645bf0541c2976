# `hawser verify` did not end under load, and took a namesake for its topic

Status: fixed, other

Fixed. Broken promise P48. The first was K30, from the outside checker's `wide-steps`. The second was found by reading.

**How it showed.** 660 partitions were not verified in 90 s. And if a topic was deleted and created again meanwhile, "All agree" was said of the new one's records.

**Cause.** It made six requests for each partition, one after another, and a busy broker made each wait. It fetched by name.

**Fix.** Sixteen partitions are compared at once. A topic's configs are read once, and again only before a difference is reported. It fetches by the topic's id, and reports a topic that has been replaced as not compared.

**Cost.** Up to sixteen times the connections, and the command's memory.

**Tests.** `verify_compares_other_partitions_while_one_waits_for_its_broker` and `verify_does_not_take_a_namesake_for_the_topic_that_it_began_with`.
