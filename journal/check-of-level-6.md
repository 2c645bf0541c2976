# Feature level 6, tried by somebody who wrote none of it

All runs were on one busy machine, at a load of 35 to 150, and time nothing. Builds after `b40d1411` were of the dev profile.

## The fixes of mirrors, restores and rights, on `b40d1411`

| trial | result |
|---|---|
| The outside groups `store`, `recovery`, `rights` and `two-sites` | 83 of 83 held |
| [Restores after kills under transactional load](restores-in-doubt.md#tried-under-load) | 8 of 8 held |
| A transaction in a partition that was just added, and has no object | Held: it is in doubt |
| A transaction in a tiered topic that has no object at all | Its other part is shown, as [the manual](../docs/tiering.md#restored-transactions) says. That topic is not listed for a restore |
| A reversal of topics with names of 249 letters, retention, tiering, compaction and an open transaction, and then the loss of the controllers' disks | What was set aside stayed whole. The plan [hid a changed config](bugs/reversal-hides-changed-configs.md) |
| `--accept-loss` without a plan, and after a partition was added | Refused |
| Reversals beside a stray producer, while nodes are killed and paused and the command is killed | No record was lost or left out unplanned. But [the producer created the topic anew](bugs/reversed-topic-is-created-anew-by-a-client.md) |
| A broker is cut off and removed, the controllers fail over or restart, and a user is deleted | 3 of 3 held: her last read there began before the acknowledgement |
| Retention with three of five brokers down | It waits, and the status's command ends the wait |

Clones were tried only by the outside scripts, and a mirror's password only by those and by reading.

## The changes for speed and for late requests

| build | trial | result |
|---|---|---|
| `4bf12be3` | Java, librdkafka and franz-go, with plain, transactional and read-process-write clients, through 21 kills, pauses, cuts, power cuts, moves, a failed disk and a blackout | Nothing lost, doubled, reordered or torn in 109,549 acknowledged writes. librdkafka's read-process-write clients stood still for about 60 s from the blackout on, which was later reproduced and cured: it is [a hang of the client's](bugs/librdkafka-hangs-after-a-short-blackout.md) |
| `4bf12be3` | The same with sarama, while nodes changed between `ea781db6` and this build 22 times, seven of them back. Then the level was raised, and faults went on | The same, in 111,845 writes. One classic group was still in a rebalance when the run ended, 34 s after its coordinator had been killed. By reading, it awaited the 45 s session of a member that had left, as with Kafka |
| `4bf12be3` | The checker's `crowd-power-cuts`, `holes-deleting`, `mix-holes`, `sorting-power-cut` and `disks-fill-up` | Passed |
| `4bf12be3` | `journal-recycled` | `invalid_run`: it waits for files to be sorted and reused, which no longer happens by default. [A patch](results/journal-recycled-needs-sorting.patch) sets the former default. It was not run again |
| `4bf12be3` | The script of a lost log start, whose scene `f8a60b92` sets | Held |
| `62db09f6` | A librdkafka reader is killed while a proxy holds its commit for 1.7 s, and its successor commits | **The offset went back from 90 to 10.** `b40d1411` had refused that commit. `f6593d82` did again, but for a reader's first without a leader epoch. `a1100cef` spares no busy connection, and was only read |
| `f6593d82` | `deleting-under-fire`, `mix-deleting`, `late-requests`, `many-power-cuts` and `moves-under-fire`, with `storage.sort_delay=none` | Passed |
| `f6593d82` | The outside groups `answers`, `damage`, `mirrors` and `tiering`, 17 of the 19 in `once`, and the three late changes behind a proxy | All held. The other two were cut off by the run's time limit |

Each scenario ran with one seed.

## A second reading of changed tests

| test | verdict |
|---|---|
| The fingerprints' KafkaJS, the hung disk's order, the paused drain and the last replica's operator | As strict. Each keeps every assertion, and the drain's timeouts of an hour leave no other way for its moves to end |
| Three planted bugs that followed their files | The same edits, by reading. They were not compiled |
| The long life's first reader | Stricter: it now checks that both readers share the group |
| `a_send_that_fails_in_one_partition_is_appended_in_no_other`, the two `an_impossible_*` stories, and the refused replication factor | As strict. They no longer compare the position, which a refusal now advances, or they try both orders |
| `a_rewind_on_an_old_connection_is_taken_at_once_or_when_it_is_repeated` | It was weaker for a while, since it let the connection idle first. That led to the find above, and it is as it was again |
| The stories of `a1100cef` | Stricter about late requests. Three cases of plain use that had passed are expected failures again |
| The dead disk's replicas | They may now be rebuilt anywhere. It still demands that all are |
| The story of a move that does not end | As strict: writes must resume 100 ms sooner |
| Torture's end, which turns balancing off | As strict: the balancer must still come to rest by itself first. But nothing now shows one that wakes again for ever |
| `nor_do_commits_that_take_many_times_the_queue_time` | It was an expected failure, and its bound on throughput is the same. **Its last assertion is weaker than written:** the queue must be short again after 32 and 64 s, where it said 30 |
| The pacer's tests | **Not as strict,** and on another model, with uneven writes and three seeds. The spacing of commits has successors beside its new code. See below |

| the pacer's test | before | now |
|---|---|---|
| Six disks on one device: p99, in ms | 6 | 35 |
| A repair's first seconds, and a copy beside flushes of 8 ms: p99 | 20 | 35 |
| A copy on a fast device beside flushes of 15 ms, in MB/s | 500 | 250 |
| Slight delays that never cease: p99 | 15, on five patterns | 20, on one |
| A replay's rate over a move's | 4 times | twice |
| Cached reads, in MB/s | 4,000 | 2,000 |
| A long move, and sorting that cannot catch up: p99.8 | 6 | not checked |
| Commits that wait for a processor do not slow background work; a device that never stalls is not held back within 2 s | checked | no direct successor |
| The p99 as writes grow; the rate of needed work; the recovery after ten slow seconds | 50; 12; a minute | 20; 15; 2 s |

## Changes that were read for lost or wrong data

None showed a fault. This is by reading only, but for the runs above.

| change | what was followed |
|---|---|
| A right password is hashed once | What is remembered is keyed by the stored key, salt and iterations, and is looked up under the current credential. So a changed or removed password finds nothing, and only a password that was hashed and right is entered |
| Batches are filed after their acknowledgement | Reads, maintenance, a checkpoint's copy, every other entry of a replica, and every commit with an answer file them first. Each look at the logs asserts that. Recovery replays the journal, and needs none of it |
| Drafts of journal files | After a crash at any step, a draft or a renamed spare is garbage, and its number is retired. The folder is fsynced before the entry that names the next file. Recovery erases every replayed file's rest, and erasing precedes the checkpoint. After a rollback, `ea781db6` leaves a draft on the disk as a foreign file |
| A checkpoint is surveyed from a copy | One thread does all maintenance, and writes need no file that the copy has freed |
| A Fetch without a session keeps its partitions | A partition is idle only at the same offset, epoch and metadata position, which covers rights and leaders, and any change of its log wakes it. A rack or a doubtful leader ends that |
| Answers to Produce are written directly | Only while the writer waits with nothing unsent, under the pipeline's lock, and never with TLS, quotas or a probe. The socket is held by a weak reference, so a reused descriptor cannot be written |
| One barrier for a producer's records | Trust that was earned before a partition's election does not count there, and any abort marker at the broker ends it |
