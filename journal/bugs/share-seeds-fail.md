# One seed in 500 with share groups failed

Status: fixed, other

Of the first 4,000 seeds from 800000000000000, at `7f707cb8`, seven failed. None was a fault of share groups.

| seeds, less 800000000000000 | how it showed | cause |
|---|---|---|
| 396, 979, 1407, 2951, 2993 | After all was mended, the group with dead letters kept a lag | The run never had its topic for dead letters |
| 3199 | The check panicked, at "it was created" | The same, in a run without a letter |
| 410 | A partition stayed offline, with all three replicas doubtful | [A second salvage needed a dropped replica](second-salvage-needs-a-dropped-replica.md) |

**Cause of the six.** The run creates `dlq.jobs`, with three replicas, as soon as the workload's topics exist. If those have two, the third broker may have yet to join. The script took any refusal to mean that the topic existed already,
INVALID_REPLICATION_FACTOR too. The brokers then did what they promise: the letters waited, and each heartbeat said "dead letters wait for the topic dlq.jobs: it does not exist".

**Fix.** The script asks again after that error, and fails on any other. No check, limit or fault changed. All seven seeds pass.

**A wrong guess.** The failures were first listed as a group that stops delivering after faults. The refusal came in the second second, before any fault.
