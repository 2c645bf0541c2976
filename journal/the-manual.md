# A manual for a buyer and an operator

**The problem.** A reviewer who tried Hawser as a platform team would, and was a model, said that the documents would make them walk away. The guarantees had 3,500 words of limits, the known issues were in private terms, and users' pages cited commits, past runs and this journal.
Each fix of a bug had added a clause and a link to whichever page was nearest.

## Options

| option | result |
|---|---|
| Shorten the sentences, and keep the pages | That is what made the riddles: "A clone that shares its stopped original's boot can delete its objects" |
| Delete the fine print | Rejected. The promises are judged by it, and it has the only statement of several limits |
| One question for each page, and the exact rules among the internals | Chosen |

The guarantees became four pages: what is promised, what a failure costs, how to accept a loss, and [the edge cases](../docs/internals/edge-cases.md). The faults of clients are a table for each library. Troubleshooting starts from the symptom.
Clauses about feature levels are one table in the upgrade runbook, since a new cluster starts at the newest.

| words, by `wc -w` | `6abfa754` | after |
|---|---|---|
| The README and the pages for users | 37,992 | 33,218 |
| `guarantees.md` | 4,194 | 927 |
| `docs/internals` | 20,544 | 24,537 |
| The changelog | 3,846 | 3,086 |

**The aim of 35,000 words is met only for users' pages.** The 46,000 that prompted it counted the internals too, and by that count little has gone: 4,000 words were only moved, and troubleshooting, failures and the chart got new ones. Plain words are longer than the terms that they replace.

`cargo xtask tidy` now refuses a link to the journal, a commit outside a figure's method, eight private terms and a sixth limit in the README. It cannot tell that a sentence tells of a past run. A test checks each command and option that the manual names.

## What checking the pages found

- The steps for Kubernetes waited for a pod that might not exist yet, for only 30 s, and never said how to get the admin's password. Their shell blocks now run as printed, at a real API server with a stand-in for the kubelets, but for the PodMonitor, which needs its operator.
- A page said that CI does not run Flink, which it does.
- [A drained disk read as not cordoned](bugs/drained-disk-reads-as-not-cordoned.md), which a page had described as a limit.

## Encryption at rest

The machine's kernel has no device mapper, so LUKS could not be tried. Two of three nodes ran on loop-mounted ext4 with fscrypt, and the third on plain ext4 as the control ([the script](results/fscrypt.sh)).

| step | result |
|---|---|
| 200,000 records, then `hawser verify` | All replicas agree |
| One node is killed, and starts without its key | Its disk is failed, with "Required key not available". 1,000 more records are written to the others |
| The key is added, then `hawser disk open` | Healthy, with all 201,000 records |
| The records' text in the three images | 0, 0 and 201,000 times |

A bucket that encrypts by default has a test of its own, against MinIO.
