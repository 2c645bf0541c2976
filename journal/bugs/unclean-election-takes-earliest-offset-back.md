# An unclean election took the earliest offset below an acknowledged DeleteRecords

Status: fixed, wrong answer

Fixed. A wrong answer. Found by a tester of the operator's tools.

**How it showed.** A follower stopped at offset 100, and the records before 200 were deleted. The other disks were lost, and that follower was elected. The earliest offset was then 100. No deleted record came back.

**Cause.** A log start offset deletes only batches of its own epoch or earlier, to spare new records that take the same offsets. From feature level 3 on an election skips those offsets, but its skip was spared too.

**Fix.** If only skipped offsets lie before the log start offset, the leader reports that offset at once, and trims its log and its followers' when the skip is committed (`Leader::log_start`).
Below level 3 an unclean election uses the offsets again, so the earliest offset has to go back with the log's end.

**Cost.** None.

**Tests.** `an_unclean_election_does_not_take_the_earliest_offset_back` fails without the fix. The simulator's check on deletions now allows a start among skipped offsets, if it was published before the skip.

**Review.** On real processes the earliest offset held, with a survivor of 100 records or none, compacted or not, through moves, crashes and a second election that lost everything. Nine stock consumers read from it. The simulator's check is as strict, since it exempts only skipped offsets before a start of an earlier epoch.
