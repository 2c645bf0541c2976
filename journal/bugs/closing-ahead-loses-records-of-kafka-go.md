# Closing ahead lost kafka-go's records, and cut franz-go's answers off

Status: fixed, lost data

Found by a tester of the stock clients, with no fault.

**How it showed.** After a change of configs, kafka-go's Writer lost 16 of 24 records at `acks=0`, and its next calls failed. franz-go was told that topics exist which it had just created. sarama 1.45's admin client broke for good at a purge.

**Cause.** kafka-go was taken for aiokafka, so its idle connections were closed ahead. franz-go's were reset, which discards unsent answers. sarama was taken for KafkaJS, and refused.

**Fix.** By [the rule that does no harm](../late-requests-do-no-harm.md), nothing is closed ahead or reset, and no library is guessed at for an admin request.

**Test.** `two_tools_that_take_turns_at_random_chores_meet_no_error_and_no_closure`.
