# A full disk put retention off by an hour

Status: fixed, other

Fixed. A stop. The review's devices 6.

**How it showed.** Another program filled the disk, and the first trim freed too little for the write that waited before it. A minute after all of a topic's records had expired, only the first was deleted.

**Cause.** A range that was released but not yet journaled was taken for a gap, whose records count as young as they could be.

**Fix.** The disk remembers the start of each trim that it has acted on early, and retention judges from there.

**Cost.** None.

**Tests.** `retention_goes_on_from_a_trim_that_could_not_be_journaled` fails without the fix. The review's script passes.

**Review.** Read only. The script was run again and holds.
