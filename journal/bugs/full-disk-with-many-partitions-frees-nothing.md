# A full disk with thousands of small partitions frees nothing

Status: open

Found by a tester. With 2,000 partitions on a disk of 400 MB, deleting a twelfth of the data frees nothing. With 8,000, sorting uses up the reserve, and the disk never recovers.

**Cause.** `tolerated_bytes` lets a full disk keep a block of waste for each unsorted segment. Sorting may take the whole reserve whatever it yields, and takes the most wasteful generation first, whose segments each become a file of whole blocks. No holes are punched on a full disk.

**A cure,** untried. Remove files, then punch holes, then sort the oldest first, and grant a pass only if it gains space or its loss was reserved. No test is written.
