# A partition forgot transactional producers, once 147,456 had expired there

Status: fixed, wrong answer

Fixed. A wrong answer. What was left of the review's R14 and R15.

**How it showed.** It had only been read. A marker that was delayed for longer than `broker.producer_expiry` could end such a producer's next transaction.

**Cause.** Markers are checked without waiting for the disk, so transactional producers were not [archived](../retries.md#expired-producers).

**Fix.** They are archived like any other. A marker or a first write is refused until the page has been read, and the coordinator or the client sends it again. Below feature level 3 there is no archive, and the limit remains.

R15's other half stays as it is: after 1,023 re-creations of topics every producer counts as older than a re-created topic. A newcomer's batch that is not at sequence 0 is then refused once, and believed if the client retries nothing older.
That is the rule for producers that really are older, and it keeps the order of every client that retries from its oldest batch. A producer id has no bits left to count further.

**Cost.** The first marker of a transactional producer that comes back from the archive may be 200 ms late.

**Tests.** `an_archived_producer_keeps_its_sequence_and_its_last_marker` replaces the expected failure, which tested the list that only level 2 now adds to. It fails if the last marker, or the sequence, is not taken from the archive. A third of the simulator's runs archive producers as soon as a partition has five.

**Review.** Read only. Nothing was found.
