# `elect-unclean --accept-loss` accepted whatever the loss was by then, not the one that was shown

Status: fixed, lost data

Fixed at feature level 5. Found by a tester.

**How it showed.** The plan named a small loss. The survivor then stopped for a moment, and the same command with `--accept-loss` gave up all records. They were set aside when it returned.

**Cause.** The request names only the partition.

**Fix.** The controllers note the gaps, the tail and the conflicting replicas of each partition's last plan. They refuse an election that would take any other record, until a new plan has shown that.
The note is in their log, since the survivor's node may be the active controller too. It goes with the election, or when the partition gets a leader.

A digest that the operator passes back was the first design. The bare flag is documented, so it would have stayed as the unsafe default.

**What is left.** The flag without any plan accepts the present loss, as scripts expect. A plan belongs to its partition, so a second operator's replaces the first's.

**Tests.** `an_unclean_election_gives_up_no_more_than_its_plan_showed`, `a_loss_is_within_its_plan_only_if_it_takes_no_other_record`.
