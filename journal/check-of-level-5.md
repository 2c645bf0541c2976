# Feature level 5, checked from outside

Date: 2027-01-09. Status: current. The runs are of `e50c9954` unless another commit is named, on one machine with 32 cores. [The verdicts](results/check-of-level-5) are the programs' own.

**The machine was not quiet.** The reproductions and the checker ran side by side, at a load average of 60 to 100.

## The reproductions

Of 265, 262 held and none was broken. Three could not set their scene, each because of a fix:

| script | why | with another scene |
|---|---|---|
| `lost_log_start_stops_uploads_and_expiry` | Nothing expires while most brokers are down | Holds with [its patch](results/lost-log-start-needs-the-old-release.patch) |
| `controller_keeps_the_users_of_a_dropped_history` | The controllers wait for consent to a fork | Holds with [its patch](results/dropped-history-needs-consent.patch) |
| `late_mount_destroys_the_disk` | It awaits answers from brokers whose disks are all empty, and [the controllers now wait](bugs/late-mounts-fork-the-metadata.md) | Holds with a sleep of 10 s in place of that wait. No second reader has seen this change |

## The checker

**Only 53 of its 105 scenarios ran,** with seed 319778313, before time ran out. 51 passed, and the control failed as it must.
`billing-exactly-once` was invalid, with 285 of the 300 commits that it demands, and nothing lost or doubled. Why it was slow was not traced. At a load average under 30 it passed on that seed and two more, with 470 to 603 commits. `wide-steps` passed on the same three.

## On earlier commits

| check | commit | result |
|---|---|---|
| A tester's record of clients' requests, against the promises | `024bbefc` | 1.67 million writes under 207 faults, with nothing lost or changed. [One cut was hidden from the status](bugs/tunnel-hides-a-blocked-link.md). About 70 promises were not checked |
| An hour of torture, at a load average of 60 to 80 | `024bbefc` | **5 of 18 seeds failed,** each by [a stall on slow disks](bugs/slow-disks-still-stall-a-partition.md), which cut its other checks short |
| Reckless seeds | `024bbefc` | [5 of about 9,000 failed](bugs/reckless-seeds-fail.md) |
| The seeded test of mirrors | `7af39a7b` to `996c8eef` | 50 seeds from Kafka and 39 from Hawser passed |
| The seeded test of tiering | about `a6ebc999` | 50 seeds passed on a folder, and 50 on MinIO |

## The upgrade

A tester's script takes two sites from the real binary of `f8a60b92` to level 5, one node at a time, under load and faults. They have logins, tiered topics, a mirror and open transactions.
It also steps back, promotes the mirror, and reads old objects and an old backup. It passed four times on `024bbefc`, and once on each of `306e19a9` and `e50c9954`.
An earlier run failed when librdkafka hung after a blackout, and the script now has [that client's documented setting](bugs/librdkafka-hangs-after-a-short-blackout.md). It is not in this repository.
