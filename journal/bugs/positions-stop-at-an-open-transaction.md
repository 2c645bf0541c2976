# While a transaction was open, `consume` and `group reset` used another offset than the one asked for

Status: fixed, wrong answer

Fixed. A wrong answer, with no fault (P60). Found by a tester of the operator's tools.

**How it showed.** With a transaction open at offset 5, `group reset --to 15` committed 5, and `consume --from 15` printed offset 5. `consume --until end` stopped at 5 without a word.

**Cause.** Every position was looked up as `read_committed`, and so was limited to the last stable offset.

**Fix.** An offset or a time is looked up among all records, and so is every position of `group reset`, as with Kafka's tool. The `end` of `consume` is still the last stable offset. It says so when that leaves records out, or when it must wait.

**Cost.** `consume --until` with an offset or a time waits for an open transaction before it.

**Tests.** `an_open_transaction_changes_no_offset_that_was_asked_for` failed before the fix. The tester's script passes.

**Review.** On real processes, twelve combinations of positions for `consume` and six for `group reset` were right around an open transaction, whether it then committed or aborted. A start inside the aborted one showed none of its records.
