# A cut-off leader led alone for good, if its successor crashed at once

Status: fixed, other

Fixed. A stall (P14). The simulator found it as seed 1000000880006562. It was the commonest failure of a siege.

**Cause.** A leader that reaches no follower gives way to a doubtful holder that has all which it had committed. It forgot how far that was as soon as the metadata named another leader, although it never heard from that one.
Elected again, it could only ask for its whole log, with the last writes that nobody else had got.

**Fix.** It keeps the bound until it adopts another's epoch, since no leader commits before that. And a leader that has committed nothing yet gives the start of its epoch, not the end of its log.

**The model check** holds in 40,075,015 states with `--broken-links --early-images --writes 1 --restarts 0 --old-disks 2 --last-epoch 5`.
`--weakness keep-a-bound-after-following` loses a record there, but goes unnoticed with three epochs. So the short runs of the test suite do not cover this rule.

**Test.** `a_cut_off_leader_gives_way_again_if_its_successor_crashes_at_once`.
