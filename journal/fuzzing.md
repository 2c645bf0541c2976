# Fuzz targets that cannot rot

Date: 2027-01-05. Status: current.

## The problem

Decoders were tested only by blind mutation, and only those of the `protocol` crate. The usual layout for cargo-fuzz, a crate outside the workspace with
a committed corpus, is compiled by nobody, and its corpus silently stops decoding when a format changes.

## The design

`testing/fuzz` is a member of the workspace. A target is an ordinary function, and its seeds are generated: by today's encoders, from the golden files, or by running
a real broker. Only inputs that once failed are committed. The normal tests run seeds and regressions, and several check that the seeds get past the
decoder. libFuzzer is behind a feature, and runs on the pinned stable toolchain, since coverage needs no sanitizer. A counting allocator bounds each target's memory.

Release builds check for overflow, so a number that decodes can still stop a broker later. Two targets therefore serve what they decode on real brokers, and
`coordinator-records` lets a coordinator take over from what it has replayed.

## What it found

[The record of past runs](past-internals/checks.md#fuzzing) has the runs, made with `cargo run -p hawser-fuzz`.

- **A group's generation or epoch at 2^31 - 1 made its coordinator panic** at the next rebalance. The number is in the log, so each successor would panic too.
  It now begins again at 1.
- **An intact write in the controller's log whose entries began before its snapshot** made the controller panic while opening the log. No controller writes one.
  The log is now refused.

The wrong guess was that libFuzzer would find such numbers quickly, given a dictionary of them. It took 1.6 million executions to find one of the two
overflows. Writing each extreme number at each position of each seed found both in 38,088, in under a second, so that is now a normal test. The same sweep over
`served-requests` (71,550 inputs, 38 s on three threads) and `served-admin` (1,110) was run once by hand, and found nothing.

## The decoders added since `5c5b1b09`

On 2027-01-08 all 23 targets ran for 60 s each, on one core of a busy machine. None failed, which says little after so short a time.

| decoder | target | inputs |
|---|---|---|
| The checkpoint, frames, end marks and indexes of level 4 | `broker-disk` | 38,789 |
| Outlines, and `cluster.metadata` | `mended-disk`, new | 33,137 |
| The migration: checkpoints, journals, outlines, segments and producer state of levels 2 and 3, and its own plan | `old-disk`, new | 174,085, in 150 s |
| The migration: the controllers' log and the metadata | `old-controller-log`, new | 508,144 |
| Tiered objects, and now their keys | `tiered-objects` | 253,190 |
| A mirror's batches, and its source's Fetch and Metadata responses | `copied-batches`, `source-answer` | 789,464 and 1,083,919 |
| OAUTHBEARER's message | `sasl`, which had no seed for it | 1,169,688 |
| JWT and JWKS | `token`, new | 831,586 |
| PKCS#12, encrypted PKCS#8, DER, PEM and X.509 | `key-file`, new | 703,712 |
| RE2's syntax | `pattern`, new | 163,821 |
| DescribeQuorum, DescribeTopicPartitions, ListConfigResources | `kafka-request`, `served-requests` | 944,464 and 4,745 |
| Admin requests of mirrors, tiering and settings | `http-body`, `served-admin`, now seeded from the schema | 847,156 and 19,725 |
| New messages and records of the metadata | `peer-message`, `controller-metadata` | 736,551 and 459,410 |

A source's other responses are decoded by the `kafka-protocol` crate, and have no target.

## Settings with a notation of their own

Two targets ran on one core of a busy machine, in a build of only their two crates.

| parser | target | inputs | found |
|---|---|---|---|
| `security.principal_mapping_rules`, and the subjects that it maps | `name-rules` | 490,199 in 180 s | nothing |
| `share.auto.offset.reset` | `offset-reset` | 44,683,560 in 120 s, after the fix | A `by_duration` of over 20,000 years was accepted, and then described in a form that was refused. It now counts as 10,000 years |
