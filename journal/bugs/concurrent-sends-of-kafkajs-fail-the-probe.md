# KafkaJS's concurrent sends can still lose and double records after an abort or an election

Shown by the random trials of the probe's tester, in 1 of 2 runs of 40 transactions without `maxInFlightRequests: 1`. One run with it held.

**How it shows.** Two `send` calls of one transaction run at once, after an abort and moves of coordinators. A connection is closed, and KafkaJS's retry spreads its records anew. Every call succeeds.

**Likely cause,** not traced. A write's [probe fails if any request is behind it](probe-passes-an-aborted-write.md), and the other send's requests are.

**To try.** Answer such a write with an error that KafkaJS does not retry, so that its transaction fails visibly.

**Test.** `its_first_write_after_an_abort_is_taken_although_another_send_is_behind_it` is expected to fail. It shows the likely cause, not the loss.
