# A change of configs can fail another process's aiokafka admin client

Status: fixed, other

Nothing is lost, and a repeat is taken. Found by a tester.

**How it shows.** Two aiokafka admin processes changed the retention of their own topics about 19 times a second. A third on the same machine only listed groups, topics and offsets, and raised `KafkaConnectionError` in 32 of 908 rounds.
The two raised it in 3 of 464 changes. Against Kafka 4.4 none of 720 rounds and 356 changes did.

**Cause.** Each change [closes ahead](../late-requests-and-plain-use.md#closing-ahead) the admin connections with the same user, client id and address. All aiokafka processes have one default client id, and a request that crosses the closure is not repeated.

**Fix.** By [the rule that does no harm](../late-requests-do-no-harm.md), nothing is closed ahead.

**Test.** `two_tools_that_take_turns_at_random_chores_meet_no_error_and_no_closure`.
