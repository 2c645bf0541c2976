# Restored controllers forgot in silence that a torn transaction was hidden

Status: fixed, wrong answer

Fixed at feature level 5. `read_committed` readers saw half of a transaction under "Healthy". Found by a tester.

**How it showed.** With the other brokers down, `hawser elect-unclean` hid the rest of a torn transaction. The controllers were restored to before that, and its broker started last.

**Cause.** A change of only a partition's write-off passed for a failover, so the salvage left the copy that had it behind. So did a decision on a transaction in doubt, and the record of a forced election.

**Fix.** All three are structural. The rule names every field of a partition, so a new one does not compile until it is judged.
These commands cannot wait for half of the brokers, since they are the way on without them. So restored controllers may still go on without such a decision. They then refuse the disks that have it,
the status says so, and `hawser controller recover --from` brings it back.

**Cost.** That takes a command, where the broker used to be taken back unasked.

**Test.** `an_election_that_was_forced_on_one_broker_is_not_forgotten_in_silence`.
