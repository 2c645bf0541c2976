# `hawser verify` compares no topic of a mirror whose source has deleted one

Open. It loses nothing, and says that it could not compare. Found by a tester.

**Cause.** A mirror has one count of uncompared partitions, and those of the deleted topic stay in it.

**Fix.** None has been tried, and there is no test yet. The count should be by topic.
