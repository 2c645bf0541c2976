# An unclean election is demanded for a batch that the object store has, and calls it lost

Status: fixed, wrong answer

Found by a tester of the operator's tools. After a blackout, one uploaded batch was corrupt on both remaining disks. `resume` refused, and `elect-unclean` named a record as lost that consumers then read.

**Cause.** The gaps are cut at the uploaded end only after the loss has been described, and not at all for `resume`.

**Fix.** Gaps are cut at the uploaded end wherever they count as a loss: in the plan, the description, `resume`, the status and the check of a broker's removal.

**Test.** `an_uploaded_batch_that_is_corrupt_on_every_remaining_disk_is_no_loss`.
