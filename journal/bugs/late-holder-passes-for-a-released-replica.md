# `hawser elect-unclean` prefers a bare skip to a late holder that had replaced the batch before it, and crashed before it noted a commit

Open. Lost data, whose offsets the command names. What [respecting the batches that a skip has committed](uncommitted-batches-outweigh-a-skip.md) has cost. Found by the fixer of that bug.

**How it shows.** A leader has an uncommitted batch at offset 1 when the controllers are backed up. Another holder then acknowledges offsets 1 and 2 alone, and loses power before it has noted that.
The restored controllers skip from offset 2, and nothing more is written. Once the late holder is back, the unclean election gives up its two records for the batch that no producer was told of.

**Cause.** The late holder's report is that of a released replica with a later leader's unacknowledged batches. And the skip has committed the batch before it, so that a retry of it may have been acknowledged.
The reports do not tell which side's records a producer has been told of.

**What was tried.** Preferring such a replica was the first form of the earlier fix, and lost an acknowledged record with no restore at all.
The command used to leave offset 1 unnamed here. It now says that records before the skip may be lost too. A cure would need the salvage to [record each branch's holders](late-holder-stops-a-partition-that-skipped.md).

**Until then.** If the command says that the replicas had different leaders, get the late holder's records out with `hawser disk dump` before you accept the loss.

**Tests.** `a_late_holder_that_had_noted_no_commit_is_elected_over_a_bare_skip` is expected to fail. `the_records_before_a_skip_are_named_although_the_late_holder_had_noted_no_commit` failed before the command named them.
