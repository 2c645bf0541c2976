# The Raft library, and voters that forget

Date: 2027-01-04. Status: the library is superseded by [noraft.md](noraft.md), and the fixed set of voters by
[changing-voters.md](changing-voters.md). The guard, and the handling of slow disks, are current.
First written with the code of commit 600f618.

**Problem.** Three controllers must agree on the metadata. The simulator must run them from a seed, and
any of them may come back with an empty, old or rotted disk, which Raft assumes never happens.

## The library

| | tried | outcome |
|---|---|---|
| `raft` 0.7 | built, its source read, used | no I/O, tasks or clock, so it fits inside `Controller::step` |
| `openraft` 0.10 | only reasoned about | it runs its own async tasks; the simulator would need a runtime for this one part |
| our own | not tried | the project builds one replicated log, not two |

What `raft` costs us:

- It was last released in 2023 and brings in `protobuf` 2. Only other controllers' messages reach that parser.
- Its build runs `protoc`. Copies are bundled for Linux and Intel Macs. An Arm Mac must supply version 3.x.
- It draws election timeouts from the thread's generator. The plan was to pin their range. Simpler: we
  never tick a follower, and our own seeded timer tells it when to campaign (`quorum/timer.rs`).
- It panics if a heartbeat commits past a follower's log, which is what a wiped follower gets. Every
  message between controllers is tied to one run of each (`quorum/link.rs`), and a leader that sees a new
  run forgets what that follower had.
- It panics if told that a snapshot is applied before that is durable. The first test with a wiped
  follower found this.

The set of voters is fixed by the configuration. A dead controller is replaced under its own id. One
becomes three by restarting all nodes with the longer list. Shrinking the set has not been tried.

## The guard

A disk cannot say whether it is old, so **every** start is treated as if it might be (`quorum/guard.rs`).
Rot then needs no case of its own: the store keeps the intact prefix, which is just an older disk.

1. The controller asks the others for their term and last position, and takes no part meanwhile.
2. Both others settle it. If one is missing, the other and the brokers do: all that were running, or most
   of them after 5 s, or any one after 30 s. A lone controller always asks the brokers.
3. It never votes in the highest term that it heard of, nor for a log, its own included, that is shorter
   than what it heard of. When it relied on brokers it also skips a random number of terms.

Rejected on paper: readmitting a wiped voter as a new learner. It misses old disks, which keep their
identity, and it needs a quorum of the other two, so with one gone for good it cannot be done.

**What it cannot catch.** An entry that was committed by two voters, when one of them then loses it, the
other is unreachable, and no broker that answers in time has seen it. The rest go on without the entry.
The cut-off voter drops it on return. A broker that did see it is refused and told why, since its epochs
now mean something else. If a broker testifies to an entry that no controller has, they stop deciding;
traffic goes on. (Later they learnt to [salvage](salvage.md) it.)

## Checks

Seeded stories in `crates/controller/tests/stories/quorum.rs`: 300 seeds of kills, power cuts, one-way
cuts, stragglers and spoilt disks in each test run, and 5,000 once. We took out six parts of the guard in
turn. Three made stories fail at once. The floor from other voters did not, and got a story that does.
Skipping terms has only a unit test here; the simulator later showed that a fixed skip can give one term
two leaders, so it is now drawn. Not voting twice in a term is covered by no story: we found no way to
reach it past the other parts.

Simulated time from the active controller's end to its successor's election, 300 seeds each, with 1 ms
syncs and up to 2 ms of delay:

| | least | median | most |
|---|---|---|---|
| SIGTERM | 10 ms | 10 ms | 10 ms |
| killed, connection refused | 60 ms | 70 ms | 70 ms |
| silent | 360 ms | 410 ms | 470 ms |

The first version took over 400 ms after a kill. We changed two things together: a dead leader's
messages that are still in flight no longer renew its lease, and standbys stand in turn instead of at
random.

Idle controllers write nothing but [the time](cluster-time.md), once a minute: questions are confirmed by a round of heartbeats, and the commit index is
written only along with something else.

## Slow and full disks

The library applies nothing that the leader has not synced itself, so a leader on a hung disk hands over.
At first it did so whenever a write took a second and any follower was ahead. On a machine whose one
device was swamped, the active controller changed three times in 30 s, with seconds of none in between. We
did not keep the log that would prove this rule the cause. It now hands over only to a follower that
wrote promptly (once in five minutes), or that has been ahead for 5 s.

At first a full disk retired the controller, just when it was needed to move leaders and delete topics.
The store then kept 1 MiB of ballast, which lasted for 258 writes. It now takes turns between two files of full size, and needs no
free space (`store/files.rs`, and [why](bugs-hunt-deletion.md)).
