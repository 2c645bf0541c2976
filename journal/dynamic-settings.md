# Settings at run time, and the audit log

A team that tried Hawser needed a restart to raise the log level, and three edited files, three restarts and `apply-topic-defaults` to change the default retention.
Nothing said who had deleted a topic, and a denied write logged nothing.

## Where a value lives

Topic defaults are pinned at the founding, since [a takeover once changed every topic's retention](bugs/failover-changes-retention.md).

| option | why not |
|---|---|
| read the files again on a signal | Nodes can disagree again, and kafka-configs cannot do it |
| edit the pinned defaults in place | Deleting a config would fall back to a week, in a cluster that was founded to keep records for ever |
| **a layer in the metadata, above the files and the pinned defaults** | Chosen. It is Kafka's order too |

None of this was a matter of speed, so only the last was built. Three more ways to change retention unasked are closed: a change touches only the configs that it names,
it skips a mirror's copies, and an AlterConfigs that would drop a topic default by leaving it out is refused.

A setting is dynamic only if the controller can check it alone. So the bounds on session timeouts are not: they depend on each other, and on brokers' files that it never sees.
A broker asks the controller for `num.partitions` and the like, in place of the barrier that DescribeConfigs sent anyway. Recording them would have made a takeover a structural change.
The hot path gains one comparison of pointers in each step.

## The cost of a new default

The controller's longest step, in ms, from `crates/controller/benches/scale` with 150 brokers, on a busy shared machine. Old and new ran in turns. The election timeout is 400 ms.

| change | first version | now |
|---|---|---|
| retention, 1,000 topics of 1,000 partitions | 626, 618, 592 | 7.4, 7.1, 9.6 |
| min ISR, the same | 1,883, 2,091, 1,704, and 101 MB to each broker | refused, in 7.4, 5.5, 4.5 |
| retention, 100,000 topics of one partition | not run | 274, in one run, and 10 MB to each broker |

The wrong guess was that the old command's way was cheap enough. It reviewed every partition, although the rules read only min ISR.
The floor is one record for each topic, at about 3 µs. Going below it takes topics that look their defaults up instead of holding them.

A new min ISR does rewrite every partition. Slices would have to outlive a takeover, and would answer before the change was in force. So it is refused beyond 30,000 partitions.

## The audit log

The broker that takes a request logs it, since only it knows the user. It logs before it asks the controller, so a change that times out and still takes effect has its line.
The rate is bounded in the log's own layer, because the state machines read no clock. With one allowance for all, any user could hide the others behind a flood of denials, so each has its own.

What remains: a user can spend its own allowance and then be only counted. Lines share the log's queue, which drops them if standard error stalls, and loses its last ones in a crash.
A change that the broker itself finds invalid is not logged.
