# One stray `Recover` request made healthy controllers drop their logs

Status: fixed, lost data

Fixed. An outage, and lost decisions. Found by a reviewer, and reproduced by a tester.

**How it showed.** `POST /admin` got a `Recover` whose `from` was no history that any node had. All three controllers dropped their logs.

**Cause.** The choice of a history was tied to nothing that the operator had been shown.

**Fix.** A controller drops its log only for a history that a broker is offering it. A broker with such a disk reports to all controllers.
The consent also carries the Raft term of the wait that it answers, and is ignored by a log that was recovered later. So a choice that is delayed cannot undo the opposite one.
A consent without a term is not held to that: the first version of this fix was, and a tester found `--from` ignored for good behind brokers of feature level 4.
The broker that passes a request on still answers `Done`, which means only that. The controllers log that they ignore it.

**Tests.** `no_controller_drops_its_log_for_a_history_that_no_broker_offers`, `the_choice_of_a_history_that_arrives_after_the_opposite_one_is_ignored`,
`a_choice_that_a_broker_of_level_4_passes_on_without_its_term_is_obeyed`.
