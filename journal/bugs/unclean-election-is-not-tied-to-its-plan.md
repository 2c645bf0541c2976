# `elect-unclean --accept-loss` accepts whatever the loss is by then, not the one that was shown

Open, and not attempted. Found by a tester.

**How it shows.** The plan names a small loss. The survivor then stops for a moment, and the same command with `--accept-loss` gives up all records. They are set aside when it returns.

**Cause.** The request names only the partition, and the status recommends the command with the flag.

**A cure.** The plan would print a digest of its survivor, end and gaps, which `--accept-loss=DIGEST` sends back in a new operation. The controller would refuse another loss, and the status would recommend the plan first.
The bare flag is documented, so it must go on working, or its end needs an upgrade step.

**Test.** `an_unclean_election_gives_up_no_more_than_its_plan_showed` is expected to fail.
