# While all disks hover at full, nearly all partitions change leader every few seconds

Open. It loses nothing. Found by [the check of the promises](../redesign-check.md), with a topic that retained more than the disks of 128 MB could hold.

**Cause.** Each disk is full, frees a little, and is full again, and a full disk's leaders move away each time.

**Fix.** None has been tried, and there is no test yet.
