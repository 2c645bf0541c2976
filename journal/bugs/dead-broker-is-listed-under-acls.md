# Under ACLs, librdkafka's admin client was told of a dead broker when it asked for all topics

Status: fixed, wrong answer

Fixed. A wrong answer, in no release. Found by reading [the fix for a cached listing](listing-answers-a-request-by-name.md).

**How it showed.** In a test, a user who is no super user asked for all topics, and a fenced broker was listed. An admin client [waits for every broker that is listed](dead-broker-leaves-metadata-at-once.md).

**Cause.** The request was first turned into one that names the topics which the user may see, and so passed for a producer's or a consumer's.

**Fix.** It is judged as it came.

**Cost.** A consumer with a pattern is now [unprotected](dead-broker-leaves-a-listing-of-all-topics.md) under ACLs too.

**Tests.** `librdkafka_is_told_of_no_dead_broker_when_it_asks_for_all_topics_that_it_may_see`, seen to fail without the fix.

**Review.** A broker was killed under SASL and ACLs. librdkafka 2.16 then asked in turn for one topic and for all, as a super user and as a user who may see one topic of two.
The dead broker was listed only for the request by name, the hidden topic was not shown, and the groups were listed at once.
