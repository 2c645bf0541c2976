# A move that was ending was shown as stalled, with no reason

Status: fixed, wrong answer

Found by a tester of the operator's tools.

**How it showed.** For a moment a drain printed "scans-4: stalled: ", and `hawser_cluster_moves_stalled` counted the move.

**Cause.** A move was stalled if each replica that it awaited had a fault, which also held once it awaited none.

**Fix.** It is then stalled only if a holder from which it needs a report has a fault, and it names that.

**Cost.** None.

**Test.** `a_move_that_is_ending_is_not_called_stalled`.
