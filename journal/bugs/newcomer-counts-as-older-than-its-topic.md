# After 1,023 re-creations of topics, a new producer's first batch was taken on trust at any sequence

Status: fixed, wrong answer

Fixed from feature level 3 on. A wrong answer, but to no client that is known. What was left of the review's R15. Found by that review.

**How it showed.** A cluster had re-created 1,023 topics. Once it has deleted 4,096, every new topic counts as re-created. A new producer's batch that overtook its first one was then refused once, and stored if it was the first to be retried.
That reorders the records of a client that does not retry from its oldest batch.

**Cause.** A producer id has ten bits for the re-creations that preceded it. Beyond those it counted as older than the topic, so its sequence [may have begun anywhere](../../docs/guarantees.md#producers).

**Fix.** An id counts only the re-creations since its range was chosen, and the metadata notes how many came before. The change that brings a range's count to 512 also gives its broker a new range.
A range of which nothing is noted counts from 0, as before, so its ids can only seem older than they are.

**Cost.** A new field in the metadata at level 3. From the 512th re-creation on it grows by about ten bytes for each range. Every 512 re-creations use up one of the million ranges for each broker, as a start does.

**Tests.** `a_producer_does_not_predate_a_topic_that_was_re_created_before_it` was an expected failure, and now renews its range as the controller does.
`older_and_younger_producers_are_told_apart_after_any_number_of_re_creations` runs a cluster through 1,030.

**Review.** Not broken, on a real cluster that re-created a topic 1,699 times. Around the renewals a broker was paused, and another was killed together with the controllers. No id was issued twice,
and at each check every older producer was believed, and every younger one refused. Raising the level after many re-creations was checked only by reading.
