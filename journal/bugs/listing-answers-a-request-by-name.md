# A Metadata request that named a deleted topic could be answered without a row for it

Status: fixed, wrong answer

Fixed. A wrong answer, in no release. Found by reading [the slices for many topics](many-topics-in-one-step.md).

**How it showed.** In a unit test, a topic is deleted while a listing of all topics waits for its first slice. The listing leaves it out, rightly, and is cached.
A request that named the same topics in the same order would get it, with no `UNKNOWN_TOPIC_OR_PARTITION` for the deleted one.

**Cause.** Under ACLs, a listing is cached under the names that its client could see when it asked. Only a change after the first slice kept it out of the cache.

**Fix.** So does a name that is gone by the first slice.

**Cost.** None.

**Tests.** `a_listing_that_lost_a_topic_while_it_waited_is_not_given_to_a_client_that_names_the_topic`, seen to fail without the fix.

**Review.** Read only, and no fault was found.

**Review.** The fix held against a topic that is deleted, created or made again while the listing waits, by reading. It has since become one rule: a listing that leaves a topic out is not cached.
Two other faults of Metadata under ACLs were found beside it: [a guessed id was described](guessed-topic-id-is-described.md), and [a dead broker was listed](dead-broker-is-listed-under-acls.md).
