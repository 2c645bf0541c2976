# A partition waited for a command if a holder was lost just as the controllers recovered lost decisions

Status: fixed, other

Fixed. A stall (P13). The simulator found it as seeds 1000000770001310, 1000000880003955 and 1000000880003993.

**How it showed.** The controllers salvaged the metadata, and 20 ms later a partition's new leader was emptied. Its other two holders had kept running, but it stayed offline until `hawser resume`.
A second salvage did the same. And a holder that was absent from a salvage needed `hawser elect-unclean` if the others were then lost.

**Cause.** A salvage made the holders doubtful, and did not record which of them had kept running. It used that knowledge once, to release the absent ones.

**Fix.** A salvage releases nobody. The partition's evidence lists the replicas that can vouch, and how many are needed, until no holder is doubtful (`controller/rules/salvage.rs`).
A comparison that has heard so many passes over the absent holders, which are too few to have acknowledged a record. A holder whose disk is reopened leaves the list.
That also replaces the special case for partitions whose commits need every replica.
To leave running holders eligible is not safe: a lost release may still be on its way to the old leader, and only the comparison fences that leader.

If every holder is emptied, the replica that is left may have rejoined by a lost decision (seed 1000000990003744). So `hawser resume --in-sync` now takes the operator's word for that one too.

The controller attaches a disk without looking at replicas that are doubtful already, unless the evidence rests on them. The list was first left out of that, so a holder that had crashed went on vouching.

**The model check** has a salvage of a backup under running brokers. It has one salvage only, and no move beside it. Each run has `--salvage --early-images --restarts 0`, and holds:

| further bounds | states |
|---|---|
| `--writes 1 --old-disks 1 --last-epoch 3` | 23,281,420 |
| `--writes 1 --old-disks 0 --lost-disks 1 --last-epoch 4` | 22,653,487 |
| `--writes 2 --old-disks 0 --last-epoch 3` | 21,750,938 |

A second comparison takes four epochs. With an old disk as well, that run outgrew 10 GB.

**Tests.** `testing/sim/tests/stories/vouchers.rs`, and `holders_that_ran_through_a_salvage_vouch_only_for_what_they_must_have`, which catches two planted weaknesses.
