# One gate for all moves

**The problem.** Testers of `885b8202` found about twenty ways in which the cluster's own healing gave up a copy, filled a disk or stopped. Repair, drains, relief, rack spread, the balancer
and the operator each had their own test of a target: there were four ceilings for space, of 80%, 85%, 95% and all but 1 GiB. `Mover::start` checked nothing.

**The design.** They only propose. `Mover::start` asks the gate (`mover/gate.rs`) about each new disk, and the searches ask the same gate, so a refusal has a name that the status can print.
A search goes by the usual standard first, and only then by a last resort, which waives the ceiling for a last copy, and some links and doubts for a short partition.

The options below were weighed by reading and against the testers' scripts. None but the chosen ones was built.

| question | chosen | not chosen, and why |
|---|---|---|
| The ceiling | 85%, where relief begins, but no more headroom than a quarter of the disk's replicas | A plain percentage: on a laptop that is 90% full of other files, a megabyte could not be repaired. 80%: relief's targets keep that as a preference, so that they are not relieved in turn |
| Space that is not reported yet | Copies of the last 3 s count again, for the controller's own moves | A baseline for each disk's overhead: a new controller would learn it before the sizes, and call off every move |
| A disk that fills during a move | The move is given up at half of the headroom, by the reported space alone | By the bytes still to come: their report and the disk's are a second apart, so a copy that just fits would be given up and begun again |
| A slow replica at the end of a move | It never joins for a move's sake, so the leader does not find the move ready | The controller refusing the end: the leader would propose it again with every heartbeat |
| A broken link at the end of a move | The end is settled on a copy, and the move is called off if that has fewer in sync | Waiting, for the same reason. An assertion in `PendingImage::record`: one change may both demote and drop a replica, as when a disk reopens with a loss, so no count of the old and new ISR is exact there. The controller's sieges assert it on the history instead |
| Slots | Held only for replicas that can be filled, against moves that are no more urgent | More slots: two replicas of 1 GiB take any small number |
| Trying an emptied disk | An ordinary move to it, which its mark keeps from ending | An extra replica: a new controller, or any code that reads the target, would take it for a higher replication factor. A trial that never ends: `hawser rebalance` and the alert on stalled moves would wait for ever |
| A replica that lags | Its clock stands still while any backfill on its disk reaches a new low | Time alone: a broker that is back after a day needs hours, and would be replaced for that. Bytes copied: a disk that is slower than its writes copies all the time |

**What is left.** The clocks, doubts and former pins are in the active controller's memory, so a new one starts them again. A disk that stays slow is tried once an hour for ever.

## What the sieges found in the first version

`controller/tests/stories/sieges.rs` leaves one fault in place, on disks that are up to 92% full, and demands ten minutes without a change. All the stories of single bugs passed when it found these:

| what happened | the wrong guess |
|---|---|
| A move waited for good for a replica that it was to keep, and nothing said so | That a replica which matters leaves its partition short. The move's new one had made up the count |
| A rebalance never ended | That relief may go by what is arriving. That is in the disk's report too, so relief took off what the balancer had just brought |
| New replicas on a broker that lags held its slots for good | That only old replicas need a clock |
