# A running broker can kill an aiokafka producer whose client id does not begin with `aiokafka`

Open but rare under such a client id, and fixed under the default one. A refusal of a correct client. It came with [the cure for late requests](../late-requests.md). Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** In the check from outside, four of 16 transactional producers of aiokafka 0.15 died before any fault, with `Unexpected error during batch delivery`. Nothing was lost, and nothing aborted was read.

**Cause.** aiokafka sends FindCoordinator on a connection that carries its records, and a closure is fatal to that request alone. A leader closed that connection at the first write after an abort or an election.
A producer looks its group's coordinator up for its first offsets, just as it sends that transaction's records. A transaction coordinator that had loaded closed the connection too, since it took aiokafka for KafkaJS.

**Fix.** In part. aiokafka gives no name in ApiVersions, so it is known by its client id. It is asked to repeat its write, and is not taken for KafkaJS.
A repeat is proof in its case, because it closes a connection before it repeats a request that got no answer. That was read in versions 0.12 and 0.15.

Under another client id it is guessed at: it asks for ApiVersions in version 0, which KafkaJS does not. A wrong guess must not [let an aborted write in](late-copies-far-apart-pass-for-a-repeat.md), so its repeat is not trusted.
Its write is refused, a lookup behind the write is answered, and only then is the connection closed.

A broker that is [left behind](left-behind-broker-keeps-its-clients.md) also answers first and then closes, under any client id.

**Why the rest is open.** Under another client id a lookup can still cross the closure. Let the application's `client_id` begin with `aiokafka`.
That was measured with the rule for the client id taken out: three of 32 producers died in 55 restarts, so the rule stays. To close at the repeat was tried too, and was worse, since aiokafka often sends a repeat and a lookup together.

Under any id, aiokafka can still die if the broker that it asks is [just stopping](aiokafka-dies-on-a-stopped-broker.md), as it can with Kafka.
By reading, it can also die if its broker has just refused a late copy of its write, or if a lookup crosses the closure by a broker that is left behind.
Version 0.12 also dies of a `KeyError` of its own when two coordinators leave one broker, as it did on `ab53891`.

**Cost.** One refusal where there was a closure. After an abort its next offsets are refused once too. No other client may have a client id that begins with `aiokafka`.
Any client that gives no name and asks in version 0 waits 50 ms longer for that closure, and gets one more old answer from a broker that is left behind.

**Tests.** `aiokafka_keeps_its_connection_through_an_abort` and `a_new_coordinator_does_not_take_aiokafka_for_kafkajs` fail without the fix.
`aiokafka_keeps_its_connection_through_an_abort_under_a_client_id_of_its_applications` is expected to fail.
`aiokafkas_lookup_behind_its_first_write_after_an_abort_is_answered` and `a_connection_that_is_to_be_closed_first_gets_the_answer_to_a_request_that_was_held_up` fail without the rule for other ids,
and `the_late_copies_of_a_client_that_passes_for_aiokafka_are_kept_out` is its control. `aiokafka_gets_its_answer_before_it_is_sent_elsewhere` covers a broker that is left behind.
Twelve workers that kept replacing their producers lost 35 in 12 rounds of elections without that rule. With it, 24 lost none in 60 rounds.
In one run each without faults, two of 16 producers died before the fix, and none after it, with version 0.15 or 0.12. None died while brokers were paused and cut off.
In 14 restarts 12 died, each on a connection to the broker that was stopping. That has since been made rare.

**Review.** aiokafka 0.15 was read again. It has one write in flight to a broker, closes the connection at any timeout, and ends a transaction only once its batches and offsets are settled. So a connection carries at most one late copy.
That copy is no repeat of a write that was refused before the abort, which `aiokafkas_late_write_is_no_repeat_of_one_that_was_refused_before_the_abort` now checks. No fault was found.

The rule for other client ids was read too. It trusts no write that was not trusted before. `aiokafka_gets_its_answer_before_it_is_sent_elsewhere` fails without it. With SASL, none of eight such producers died in 20 restarts and rounds of elections.
The simulator's random clients that give no name asked in version 0, so the rule had taken them all for aiokafka, and no seed met the rules for other unnamed clients. They now ask in version 2, as KafkaJS does.
`Sim::open` greets in version 2 for the same reason, so its stories meet the same rules as before. The expected failure is as strict: it still demands that the connection stay open.
