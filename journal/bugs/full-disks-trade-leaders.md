# While all disks hover at full, nearly all partitions change leader every few seconds

Status: fixed, other

Fixed, in that it is five times rarer. It loses nothing. Found by [the check of the promises](../redesign-check.md), with a topic that retained more than the disks of 128 MB could hold.

**Cause.** Each disk is full, frees a little, and is full again, and a full disk's leaders move away each time.

**Fix.** A disk that fills again within 20 s of resuming stays full for 20 s, unless four journal files' worth is freed. Leaders still leave a full disk, since that is what lets the other two replicas take writes.

| three seeds of the test, six partitions, four minutes | before | after |
|---|---|---|
| elections | 728, 604, 513 | 117, 104, 137 |
| records taken | 6,102, 6,120, 6,088 | 5,944, 5,969, 5,939 |

**Cost.** While all disks hover, writes are refused for up to 20 s at a time.

**Not built.** Leaving leaders where they are if the other disks are nearly full: beside one disk that stays full, their free space could never be used.

**Tests.** `disks_that_hover_at_full_seldom_trade_leaders_and_still_use_their_space`, `they_resume_at_once_when_much_is_freed`.
