# One place for what differs by client

Date: 2027-01-08. Status: current.

## The problem

A review of the code found 19 behaviours that went by a client's name. Some went by a prefix of the client id, which an application may set to anything, and in four the exactly-once promise rested on the guess.

## Options

| | against |
|---|---|
| treat all clients alike | kafka-python 3 would report commits that it never sent, and KafkaJS would double records after each abort |
| let operators assign profiles to client ids | Defaults must be safe, and a promise would depend on the client id again |
| one function from the greeting and the request's version to named behaviours | chosen |

`requests/profile.rs` is that function, and its `Profile` has eleven behaviours. It cannot see the client id. KafkaJS, aiokafka and kafka-python 2 give no name, and their versions overlap with other clients'.
So what goes by such a guess is something that every client must expect anyway: a later answer, a retriable error, a closed connection, or records from the leader.
One exception rests on the order of a client's requests: see [late requests](late-requests.md#what-is-left).

## What went

| behaviour | what its removal costs |
|---|---|
| A repeat was believed from librdkafka, aiokafka and, for offsets, any unnamed client | They reconnect after an election, unless their write can be shown to be timely |
| KafkaJS was told that its offsets' topic was unknown | `sendOffsets` can fail once after its group's coordinator has moved |
| kafka-python 2 was given invented node ids, and closures in place of errors | It hangs when a coordinator moves, under its default client id too. It already did at every restart |
| aiokafka was known by its client id | Under its default id too, it reconnects after an election if it has aborted in that partition |

**A wrong guess.** At first every unnamed client had its connection closed at an abort. An outside script that speaks the bare protocol then lost a connection that it still used. The early closure is now only for KafkaJS's versions and aiokafka's greeting.
