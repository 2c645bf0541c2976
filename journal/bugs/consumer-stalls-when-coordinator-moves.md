# A librdkafka consumer read nothing if its coordinator moved just after an assignment

Status: fixed, other

Fixed. A stall. The review's K14.

**How it showed.** The group's coordinator was handed over between a consumer's assignment and its OffsetFetch. The consumer kept its partitions, and read none of them.

**Cause.** We answered `NOT_COORDINATOR`, as Kafka does. librdkafka then looks for the coordinator, but does not ask for the offsets again until its next assignment.

**Fix.** When OffsetFetch refuses a group because its coordinator is elsewhere, unavailable or loading, each partition that was asked for also says `UNSTABLE_OFFSET_COMMIT`.
That is the one error after which librdkafka repeats the request. Other clients go by the group's error, which is unchanged. Closing the connection was tried first, and is not
enough: librdkafka repeats the request at the same broker.

**Cost.** Such an answer lists the partitions, where Kafka's lists none.

**Tests.** `a_broker_that_is_not_the_coordinator_tells_librdkafka_to_ask_for_the_offsets_again` was seen to fail with the fix switched off. The review's script, which failed before, passes.
Torture's worker no longer subscribes again, and reports these errors as complaints.

**Review.** Read. All the stock clients' tests pass with it.
