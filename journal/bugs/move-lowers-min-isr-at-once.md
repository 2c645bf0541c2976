# Asking for a move to fewer replicas let one replica of three acknowledge writes

Status: fixed, lost data

Found by a tester, from another's lead.

**How it showed.** A partition on three brokers was to move to one that was down. Two of the three stopped, and the third acknowledged a write. The move was cancelled, that disk was lost, and the record with it.

**Cause.** Min ISR was capped by the smaller of the old and the new replica count, from the moment of the request.

**Fix.** It is capped by the old count until the move ends. Only the test of whether the move may end goes by the new one. The simulator's checker made the same allowance, and no longer does.

**Cost.** A partition that is under min ISR stays so until such a move has ended. A move to the replicas that are left ends at once.

**Test.** `a_move_to_fewer_replicas_lowers_min_isr_only_when_it_ends`.
