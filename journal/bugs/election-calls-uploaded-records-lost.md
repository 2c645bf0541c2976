# An unclean election is demanded for a batch that the object store has, and calls it lost

Status: open

Found by a tester of the operator's tools. After a blackout, one uploaded batch was corrupt on both remaining disks. `resume` refused, and `elect-unclean` named a record as lost that consumers then read.

**Cause.** The gaps are cut at the uploaded end only after the loss has been described, and not at all for `resume`.
