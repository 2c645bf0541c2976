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

## The stranger's trial

A model that had written none of Hawser was given the manual, the chart and the binary of `daeca043`, and was told to read nothing else.

Each incident was a new cluster of four brokers on loopback, with three topics, three groups of three librdkafka consumers, and six transactional producers. The order was shuffled and the culprits were drawn at random. The stranger got the addresses and a user's complaint, which had the same words for the last two.

| staged | its verdict | from the complaint |
|---|---|---|
| Broker 2 is paused for 150 to 300 ms at a time, and one topic needs all three replicas | Right, with that topic's `min.insync.replicas` | 10 s |
| One consumer of one group takes 9 s between polls, where 6 are allowed | The right group and client. The cause was "probably" that, or restarts | 8 s |
| One transactional producer leaves a transaction open | Right, with the partition and the group | 17 s |

**These times flatter.** A model reads and types faster than a person, it had read the page on troubleshooting beforehand, and that page was written by the author of the incidents, with their output at hand. Each was staged once, and no remedy was applied.

It deployed four nodes in three zones from the chart in 96 s, at a real API server with a stand-in for the scheduler and the kubelets. It wrote over TLS as a user with one right, opened the console, scraped the metrics, and restarted every node while 507 records were written, each once.
It could not try the loss of a zone, since the stand-in restarted the pods at once. Afterwards the author froze both pods of one zone, one of them the active controller, and 600 further records were each stored once.

| what misled it | done |
|---|---|
| The command that installs the chart lacked `racks`, and so gave no protection against the loss of a zone before Kubernetes 1.35 | Said before the command |
| No command fetched the authority's certificate, and no client was shown. A restart was prescribed for every setting | Added |
| `hawser group list` showed nothing odd for the group in a loop, though the manual sent it there | The manual says so. The list has no column for rebalances, and their counts no time span |
| `hawser status` lists the partitions that have got rid of a slow replica, and not those that still wait for it | The manual says so. The status should name them |
| `hawser transaction list` names no client or host, and only Kafka's tool aborts an open transaction | The manual says so. Not built |
| `hawser consume` without the right prints only `TopicAuthorizationFailed` | Not changed |

## Encryption at rest

The machine's kernel has no device mapper, so LUKS could not be tried. Two of three nodes ran on loop-mounted ext4 with fscrypt, and the third on plain ext4 as the control ([the script](results/fscrypt.sh)).

| step | result |
|---|---|
| 200,000 records, then `hawser verify` | All replicas agree |
| One node is killed, and starts without its key | Its disk is failed, with "Required key not available". 1,000 more records are written to the others |
| The key is added, then `hawser disk open` | Healthy, with all 201,000 records |
| The records' text in the three images | 0, 0 and 201,000 times |

A bucket that encrypts by default has a test of its own, against MinIO.
