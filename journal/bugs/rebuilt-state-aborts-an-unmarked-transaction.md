# A transaction counted as aborted if its marker was lost together with the producer state

Status: fixed, wrong answer

Fixed. Committed records were hidden, and the operator had no choice.

**How it showed.** The last replica had lost its producer state and a commit marker's header. After `hawser elect-unclean`, no `read_committed` consumer saw that transaction.

**Cause.** The log cannot hold such a transaction open, since its producer's later markers follow. So the rebuilt state aborts it.

**Fix.** The election lists it as in doubt. Consumers, compaction and a group coordinator's load wait for the decision, and a commit in the metadata overrules the producer state.
The reverse, a commit in the state that the metadata hides, would expose aborted records in a compacted topic.

**Tests.** `last_replica::in_doubt::so_is_one_whose_marker_is_lost_with_the_producer_state`.
