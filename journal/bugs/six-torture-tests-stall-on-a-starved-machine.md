# Six torture tests stalled for 30 s on a starved machine

Status: not fixed

One of the six is traced: commits took longer than its writers wait, and the leader refused them meanwhile, as it is designed to. The other five cannot be traced, since only their reports were kept.
The test run no longer starves its own clusters. The brokers are unchanged.

**How it showed.** On `ea781db6`, `seeds::seed_1`, `2`, `4`, `6` and `7` and `controllers::each_controllers_sync_fails` each waited 30 s for a partition to take a write.
The load average was 200, the host took 48% of the CPU at one look, and the upgrade's test was compiling the next release.

## One event, not six

The six clusters share nothing but the machine. Their waits ran out within 106 s of each other, at 00:37:06, 00:37:15, 00:37:59, 00:38:07, 00:38:12 and 00:38:52.
In seeds 6 and 7 no fault was in force. Each stalled partition had a leader and at least two replicas in sync.

## The trace of seed 6

No fault had been injected. From 32.5 to 62.5 s, `ledger/0` acknowledged nothing. Its leader, epoch and ISR never changed, and no node logged a warning under load: no disk or follower was declared stalled.

| what the history has | figure |
|---|---|
| ListOffsets, which needs a broker's thread but no disk | 2,683 answers in the window, with a median of 42 ms |
| From sending a plain batch to a reader having it, after 20 s, on any partition | 1.5 s at least, 4.8 s in the median, 14 s at most |
| What torture's own writers wait | 1.5 s by the request's timeout, and 2 s on the socket |
| The recorder itself sent and noted nothing for over a second | 13 of the 30 s |
| The 113 records sent to `ledger/0` in the window | 101 got `NOT_ENOUGH_REPLICAS`, 7 went to another broker on purpose, 5 got no answer |
| The committed end of `ledger/0` | Rose from 17 to 26 by 67 s, so the unanswered batches did commit |
| Acknowledgements on other partitions | 4,962 in the window. Those of the retrying producers took 6.2 s in the median |

So the leader took a batch, and its request timed out before the commit. Until that batch had committed, the leader refused every new one (`CommitWaits::has_overdue_batch`), which is the only one of its reasons for that error that fits a plain batch and a full ISR.
Then it took one more, and so on. A producer that retries hears of its batch in the end, but the only writers of `ledger` in that window never retry. All four of its partitions acknowledged nothing, and all 26 others did.

**Verdict.** The machine made commits slow, and the check counts only acknowledgements. Nothing was stuck in the brokers.
The history does not say whether the time went to the disk or to waits for a core. Quick ListOffsets point to the disk, which here was a loop device with `data=journal` on the disk that the compiler wrote to.

**What is the system's own.** While commits outlast a client's timeout, one overdue batch closes its partition to every producer, also to patient ones: Java's logged 172 such refusals. A partition then takes about one round of batches in each commit.
And no node logs or reports that all commits take seconds. [Two earlier seeds](slow-disks-still-stall-a-partition.md) showed the same refusals.

## The other five

Seeds 2 and 4 stalled on `ledger` too, which fits the same cause. The other three stalled on partitions that have retrying producers. In seed 6, such a producer's batch took up to 49 s, and it sends no new one until then.
That would fail the same check, but it is an inference.

Two of the clusters were started again afterwards, and had all 67,187 acknowledged records of `scans` and `ledger`. The runs' own "could not be read at all" only meant that nothing had tried.

## What has changed

- Nothing is compiled, simulated or model-checked while clusters run, and the compilers' output is written back first: see [the test run](../test-run.md). No limit, timeout or load of torture has changed.
- A run that is cut short lifts its faults, and is concluded like any other. If the cluster does not heal, it is read as it is.
  `its_faults_are_lifted_and_every_promise_is_checked` and `a_cluster_that_cannot_heal_is_read_as_it_is` test that.
