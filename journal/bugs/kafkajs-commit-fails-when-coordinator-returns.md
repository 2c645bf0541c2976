# KafkaJS's commit fails if its coordinator leaves a broker and returns to it

Open. A needless failure, which loses nothing that was acknowledged. Caused by the fix for the review's K11, and named by its author.

**How it showed.** The coordinator moves away and back while the producer's connection stays open. The broker closes that connection at the next EndTxn. Other clients repeat the request on a new one,
but KafkaJS reports a failed commit. The scenario `transactions_go_on_through_aborts_and_moves` avoids this by letting KafkaJS commit before the move.

**Cause.** A coordinator that returns cannot know whether the producer gave that connection up, and ended the transaction elsewhere.

**Fix.** None yet. A broker could keep what it knew of a transactional id's connections, and trust it again if the id's state has not changed meanwhile.
The rule stays until then, since without it a late commit ends the next transaction halfway.

**Cost.** None.

**Tests.** `a_coordinator_that_has_returned_takes_an_end_on_the_connection_that_stayed_open` is expected to fail.
