# A running broker can kill an aiokafka producer whose client id does not begin with `aiokafka`

Status: fixed, other

Fixed. A refusal of a correct client. It came with [the cure for late requests](../late-requests.md). Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** In the check from outside, four of 16 transactional producers of aiokafka 0.15 died before any fault, with `Unexpected error during batch delivery`. Nothing was lost, and nothing aborted was read.

**Cause.** aiokafka sends FindCoordinator on a connection that carries its records, and a closure is fatal to that request alone. A leader closed that connection at the first write after an abort or an election.
A producer looks its group's coordinator up for its first offsets, just as it sends that transaction's records. A transaction coordinator that had loaded closed the connection too, since it took aiokafka for KafkaJS.

**Fix.** The client id plays no part. aiokafka sends no lookup while it waits for an abort, so its connection is closed then, before the abort is answered. After an election its write is taken at once, unless its epoch has aborted in that partition.
In that case the write is refused, the refusal is held back for 0.5 s, and a lookup behind it is answered before the connection is closed. See [the design](../late-requests.md).

An earlier fix believed the repeat of any client whose id began with `aiokafka`, which let such a client's aborted writes in if it sent them twice. Closing at the repeat was tried too, and was worse, since aiokafka often sends a repeat and a lookup together.

**What is left.** After an election, a lookup can still cross that one closure, as it can cross that of a broker which is [stopping](aiokafka-dies-on-a-stopped-broker.md) or [left behind](left-behind-broker-keeps-its-clients.md).
None of 12 producers of version 0.15 died in 60 rounds of moving every leader and coordinator, and none of version 0.12 in 33 rounds of moving the leaders.
Version 0.12 dies of a `KeyError` of its own when two coordinators leave one broker.

**Tests.** `aiokafka_meets_no_closure_and_no_refusal_once_its_abort_is_answered` and `the_late_copies_of_a_client_that_passes_for_aiokafka_are_kept_out`, each under both client ids.
`aiokafkas_lookup_behind_its_first_write_after_an_abort_is_answered` covers the refusal, and `aiokafka_goes_on_after_aborts` runs the stock client.
