# librdkafka was not told of a broker that died while its request for many topics waited

Status: fixed, other

Fixed. A stall, in no release. It came with [the slices for named topics](large-changes-and-listings-take-one-step.md). Found by a reviewer.

**How it showed.** In a test, a request named over 100 topics, and a broker was fenced before the first slice. The answer left it out, which [can hang librdkafka](dead-broker-leaves-metadata-at-once.md).
A client asks at just that moment, when its connection to the broker breaks.

**Cause.** The dead brokers to list were chosen when the request came, and the live ones when its turn came.

**Fix.** Both are chosen when its turn comes.

**Cost.** librdkafka shares such an answer with no other kind of client.

**Tests.** `librdkafka_is_still_told_of_a_broker_that_has_died_while_its_request_waited`, seen to fail without the fix.

**Review.** Read. A broker that dies after the first slice stays listed, an answer is cached under the dead brokers that it lists, and none is shared or cached across a change. Nothing was found.
