# A partition still forgets transactional producers, once 147,456 have expired there

Open. A wrong answer. What is left of the review's R14 and R15.

**How it shows.** It has only been read. A marker that is delayed for longer than `broker.producer_expiry` could end such a producer's next transaction.
Below level 3 the limit holds for idempotent producers too. Apart from that, after 1,023 re-creations of topics every producer counts as older than a re-created topic.

**Cause.** Markers are checked without waiting for the disk, so transactional producers are not [archived](../retries.md#expired-producers). A producer id has ten bits for re-creations.

**Fix.** None yet. A marker or a first write could be refused retriably until the page is read, as an idempotent batch is.

**Tests.** `a_producer_that_cannot_be_archived_is_remembered_however_many_follow` is expected to fail.
