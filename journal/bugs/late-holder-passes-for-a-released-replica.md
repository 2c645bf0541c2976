# `hawser elect-unclean` prefers a bare skip to a late holder that had replaced the batch before it, and crashed before it noted a commit

Status: fixed, lost data

Fixed. Lost data, whose offsets the command names. What [respecting the batches that a skip has committed](uncommitted-batches-outweigh-a-skip.md) has cost. Found by the fixer of that bug.

**How it shows.** A leader has an uncommitted batch at offset 1 when the controllers are backed up. Another holder then acknowledges offsets 1 and 2 alone, and loses power before it has noted that.
The restored controllers skip from offset 2, and nothing more is written. Once the late holder is back, the unclean election gives up its two records for the batch that no producer was told of.

**Cause.** The late holder's report is that of a released replica with a later leader's unacknowledged batches. And the skip has committed the batch before it, so that a retry of it may have been acknowledged.
The reports do not tell which side's records a producer has been told of.

**Fix.** A partition for which no running process can vouch [now waits for every holder](../one-restart-rule.md), and nothing skips offsets unasked.

**Tests.** `a_late_holder_that_had_noted_no_commit_loses_no_record`.
