# `hawser verify` compared no topic of a mirror whose source had deleted one

Status: fixed, other

Fixed. It lost nothing, and said that it could not compare. Found by a tester.

**Cause.** A mirror had one count of uncompared partitions, and those of the deleted topic stayed in it. Reading the code showed more of the kind. A partition without a leader here was in nobody's count, and so passed, as did an empty copy of one that the source refused to serve.
And 64 partitions that the source listed but did not serve took all of a broker's places for comparisons.

**Fix.** Brokers count the partitions that are *equal*, by topic, and each topic gets its own verdict once those and its halts add up. A comparison that cannot begin gives up its place.

**Test.** `verify_compares_the_other_topics_of_a_source_that_has_deleted_or_stopped_serving_some`.
