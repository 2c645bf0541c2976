# The Raft library is `noraft`

Date: 2027-01-04. Status: current. It supersedes the choice of library in [raft-library.md](raft-library.md).

**Problem.** `raft` 0.7 parsed other controllers' bytes with protobuf 2.28, whose recursion has no bound (RUSTSEC-2024-0437), and
brought the unmaintained `fxhash` (RUSTSEC-2025-0057). The controller must stay a state machine that the simulator replays from a
seed, and its voters may come back with an empty or an old disk.

## Candidates

Releases are from `cargo info NAME` and the registry's index. Lines are those of `src/`, comments and unit tests included. Tests
are the `#[test]` attributes in the published crate. Only `noraft` was built into the controller; the others were read.

| | releases | dependencies | lines | tests | outcome |
|---|---|---|---|---|---|
| `raft` 0.7.0 | 13, the last in March 2023 | 7 that no feature removes | 10,664 | 46 | `protobuf` 2 and `fxhash` are among those 7, also with `prost-codec` |
| `openraft` 0.10.2 | 77, the last in November 2026 | 23, some optional | 81,159 | 1,024 | the best kept, with pre-vote and `allow_log_reversion`. But its engine is private, and its public API spawns tasks that sleep on a runtime's clock. We would have to write a deterministic executor inside `Controller::step` |
| `raft-io` 1.0.0 | 10, all in nine days of June 2026 | none by default | 6,763 | 144 | has every feature but check-quorum. It expects a blocking fsync inside `step`, cannot forget a follower's progress, and a new leader whose log is all committed appends no entry |
| `raftbare` 0.2.2 | 8, from August 2024 | none | 3,005 | 22 | the earlier name of the next |
| `noraft` 0.7.1 | 9 more, the last in August 2026 | none | 6,028 | 136, with property tests of whole clusters | **chosen** |

A search also found `simraft-core`, which the registry did not serve us.

`noraft` is `no_std`, so it can have no thread, clock or generator. It has no wire format, and does not see the entries' contents.
It does votes, log matching, the commit rule, learners and joint consensus. It has one maintainer, and far less use than `raft`.

## What it leaves to us

| | where, under `crates/controller/src/quorum/` |
|---|---|
| pre-vote and leadership transfer | `election.rs` |
| check-quorum and read confirmation, from the serial numbers that followers echo | `leader.rs` |
| what to send. The library sends all that a follower lacks after each of its answers, and ignores one whose log has shrunk. We do not use its append messages | `progress.rs` |
| writing in the background. The library counts the leader's own entry as soon as it is appended, so we give it no acknowledgement beyond what the leader has on disk | `raft.rs` |
| a restarted follower. The library cannot forget its acknowledgement, so the leader steps down if that could still commit something. With three voters it never can | `leader.rs` |
| the messages, in `postcard`, and checking them before use | `message.rs` |

## What it cost

**The quorum did not come out smaller**, as we had hoped it would. `wc -l` over `quorum.rs`, `quorum/` and `store.rs`, less the new
`quorum/tests.rs`, gave 1,822 before and 2,277 after. [Changing voters](changing-voters.md) and other work have since made it 2,681. What went is 15 of the 324 packages in `Cargo.lock`, `protoc` in the build, and our
writes to the old library's internal fields. A follower now decodes each entry twice, once to check it.

Simulated time from the active controller's end to its successor's election is the same with both libraries. We ran the faults of
`the_active_controller_is_replaced_within_a_second_and_no_broker_is_fenced` on seeds 0 to 299, and printed the times, which it reads every 10 ms:

| | least | median | most |
|---|---|---|---|
| SIGTERM | 10 ms | 10 ms | 10 ms |
| killed, connection refused | 60 ms | 70 ms | 70 ms |
| silent | 460 ms | 470 ms | 470 ms |

One story failed at first, `nor_again_and_again_when_each_is_the_slow_one_in_turn`. A voter was still working through six writes of 2 s
each, one of them a snapshot, so a handover took three terms. A snapshot now goes with a write that is due anyway.

`no_sequence_of_messages_makes_a_controller_panic` feeds one controller 500,000 messages that are close to the truth and obey no rule.
One kind of message can still stop a controller: a committed entry that decodes, but whose records make no sense, such as the deletion of an unknown
topic. Only a bug in the active controller, or someone who has a node's credentials, can send that.
