# `hawser consume --until end` left out records without a warning, if a transaction ended as it started

Status: fixed, wrong answer

Found by a tester of the operator's tools.

**How it showed.** A record was acknowledged behind an open transaction, which committed while the command started. In 31 of 400 such runs the command printed neither the record nor its warning.

**Cause.** It asked where to stop, and only then whether a transaction was open.

**Fix.** It asks in the other order.

**Cost.** It may warn of a transaction that it then passes.

**Test.** `a_transaction_that_ends_as_the_reader_starts_is_passed_or_named`.

**Review.** In the case that showed it, 126 of 400 runs printed the record and the other 274 warned.
