# One team fills a coordinator for all by growing a topic

Status: open

Found by a tester. 200 groups subscribe to three topics, which then grow to 10,000 partitions. Their assignments take the coordinator to three times its limit, and other users can start no group.

**Cause.** A new assignment is charged after it is made, and asks no budget. No cure was tried, and no test is written.
