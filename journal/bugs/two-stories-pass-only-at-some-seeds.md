# Two stories pass only at some seeds

Status: fixed, other

The staging was at fault in both. The seeds are those of `3276b305`: `SIM_SEED=N cargo test --workspace --test stories NAME`.

**`a_recovery_that_gives_up_a_history_lists_what_it_has_undone`** fails with `a broker gave up` at seeds 11, 32, 37, 42 and 43 of the first 60.
The operator chooses the history of broker 1, so broker 3, which has the other, is refused and exits, as [the runbook](../../docs/runbooks/disaster.md#two-histories) says.
The simulator allows such an exit only for a history that its checks have followed and then abandoned. They never followed this one, since it lacked an acknowledged change.
The story passes if it ends before broker 3 hears the refusal. A change of timing then failed it at its own seed.
The simulator now allows the exit of a process that was serving when a story's operator chose a refused history. Random runs are judged as before.

**`writes_do_not_wait_at_a_hung_disk_whose_leader_cannot_move`** fails at its last assertion at 24 of the first 60 seeds, such as 1, 5 and 6.
It sends its two large writes at once, on two connections, and expects to read them in the order of sending. In all 24 runs the second reached the broker first.
Nothing promises an order between connections. A change of timing then failed it at its own seed. It now waits 20 ms between the two, keeps every assertion, and passes at 30 seeds of 30.

Two stories of `skips` also fail at a few seeds, but [that begins in the product](disk-counts-as-full-before-its-first-credit.md).
