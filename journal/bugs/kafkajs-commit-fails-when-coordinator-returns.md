# KafkaJS's commit failed if its coordinator left a broker and returned to it

Status: fixed, other

Fixed. A needless failure, which lost nothing that was acknowledged. Caused by the fix for the review's K11, and named by its author.

**How it showed.** The coordinator moved away and back while the producer's connection stayed open. The broker closed that connection at the next EndTxn. Other clients repeat the request on a new one,
but KafkaJS reported a failed commit.

**Cause.** A coordinator that returns cannot know whether the producer gave that connection up, and ended the transaction elsewhere.

**Fix.** A coordinator that leaves closes the connections on which it was called in version 0 or 1, once their requests are answered. KafkaJS opens another when it next needs one, and that one is trusted.
A connection that brought no call during the coordinator's earlier time is still closed only at its first call.

**Cost.** One reconnection for such a producer at each change of coordinator.

**Tests.** `a_client_that_never_repeats_an_end_commits_at_a_coordinator_that_has_returned` replaces the expected failure, whose client spoke version 3 and had never called. It fails without the fix.
`transactions_go_on_through_aborts_and_moves` no longer lets KafkaJS commit before the move.

**Review.** Read only. The real KafkaJS's test is now stricter, since its early commit had avoided this bug.
