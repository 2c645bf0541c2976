# After 1,023 re-creations of topics, a new producer's first batch is taken on trust at any sequence

Open. A wrong answer, but to no client that is known. What is left of the review's R15.

**How it shows.** A cluster has re-created 1,023 topics. Once it has deleted 4,096, every new topic counts as re-created. A new producer's batch that overtakes its first one is then refused once, and stored if it is the first to be retried.
That reorders the records of a client that does not retry from its oldest batch. Only a unit test of the ids has shown it.

**Cause.** A producer id has ten bits for the re-creations that preceded it. Beyond those it counts as older than the topic, so its sequence [may have begun anywhere](../../docs/guarantees.md#producers).

**Fix.** None has been tried. The topic could note which producer ids had been issued when it was created.

**Tests.** `a_producer_does_not_predate_a_topic_that_was_re_created_before_it` is expected to fail.
