# The simulator

Date: 2027-01-04. Status: current. First written with the code of commit 67d518c.
Measured with `hawser-sim plant`.

**Problem.** The promises must hold in orders of events that real processes reach once in months.
[How it works](../testing/sim/README.md); [what it found](bugs-simulator.md).

## Choices

- **Check at the claim, not at the loss.** Comparing what clients wrote with what they read finds a premature
  acknowledgement only if the power fails in the right millisecond (reasoned, not tried). So the checks keep a shadow of
  each disk, and at the first claim that a batch is committed they ask whether every holder has it on disk. Such bugs
  then fail the first or second seed, within seconds.
- **No looking inside.** The checks see only wires and disks, so they cannot share a node's mistake.
- **Every seed draws its own settings and faults**, and half of the faults wait for a delicate moment.
- **Destruction has a budget.** It took several tries to get right.

A seed takes about 0.15 s of one core, so 2,000 should take about three minutes on two. One seed in 50 is run twice, and
must give the same hash of all traffic.

## Teeth

`hawser-sim plant` first shows that 2,000 seeds pass, then plants each bug. This is how many seeds each took, in order
from 0. The numbers change with any commit that changes a run.

| bug | seeds | caught by |
|---|---|---|
| acknowledge-before-own-sync | 1 | a commit with too few copies on disk |
| report-before-sync | 1 | a commit before a holder had it on disk |
| truncate-to-high-watermark | 1 | a holder cut a committed batch |
| journal-without-sync | 1 | a crash alone damaged a disk |
| checkpoint-without-folder-sync | 1 | the same |
| join-before-backfill | 1 | a copy became a holder with a gap |
| remember-truncated-batches | 1 | a producer could never write again |
| acknowledge-an-uncommitted-duplicate | 2 | a commit before a holder had it on disk |
| commit-without-joiners | 2 | the same |
| not-written-after-append | 2 | "not written" of a batch that was |
| append-a-marker-twice | 6 | a producer's batches out of order in the history |
| write-without-enlisting | 8 | the same |
| keep-a-diverged-tail | 12 | the log's own assertion |
| coordinate-before-commit | 12 | a group's offset went back |
| finish-a-move-early | 17 | a move ended before its copies were in sync |
| answer-without-confirming | 64 | a stale answer to a search by time |
| rot-taken-for-a-torn-tail | 71 | a disk reopened short, and did not say so |
| trust-a-crashed-copy | 171 | a leader lacked committed records |
| vote-with-an-old-disk | 181 | a broker had seen metadata that the controllers lacked |
| coordinate-without-confirming | 571 | a group's offset went back |

## What the planting taught

- Two bugs at first seemed caught by a seed that failed without them too. Hence the run with no bug planted.
- `rot-taken-for-a-torn-tail` survived 2,000 seeds, since the comparison of copies hid it. The shadow now requires a rotted
  disk to report its loss.
- `trust-a-crashed-copy` took 1,014 seeds, since most disks were put back so far that the controller could tell. Half are
  now put back by under two seconds, often in a blackout.
- **One bug was missed for long.** Comparing copies by their last batch's epoch, and not by the epoch that they adopted,
  survived 2,000 seeds. To lose a record it seems to need an older disk on top of a particular run of elections. It is now
  caught at the claim instead: a candidate must name the epoch that its disk records, and a follower may count only in one
  that it does. `compare-without-adoption` and `commit-without-adoption` each fail within 30 seeds. A leader that ignored
  what its followers say of adoption has not been planted, and these checks would not see it.

## Soaks

30,000 seeds of an early version gave 15 failures, and 15,562 of a later one gave 3. They are accounted for in the list of
bugs. The last, after those were dealt with, was stopped at about 3,400 seeds with none.
