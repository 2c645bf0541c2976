# A restore leaves in doubt what it cannot prove whole

Date: 2027-01-10. Status: current.

## The problem

Partitions upload at their own pace, and no object says which partitions a transaction wrote to. A restore [showed parts of transactions](bugs/restore-is-not-atomic-across-partitions.md) in six runs of six, and aborted committed ones.

## The rule

Each tiered partition of the lost cluster has *holes*: all beyond its last upload, any damaged object, and any transaction that a loss had torn. A committed transaction is in doubt if a hole of another partition may have a part of it. Two proofs rule that out.

| proof | why it holds | what it needs |
|---|---|---|
| The transaction's first marker is older than the hole | All its batches were committed before any of its markers | Cluster time. A hole begins at the last uploaded stamp less 3 s, since stamps err late, or at its partition's *horizon* |
| That partition has a marker of the same producer, before the hole with a serial number as high, or after it with a lower one | A partition has each producer's transactions in order | Nothing. It is of no use where the producer does not write |

A horizon is a leader's word that no transactional batch awaits its upload. Each broker stores all of its own in one object, and only in a cluster that has transactions.
It does so every 2 s until 8 s after any partition's upload, since a horizon proves only what has been uploaded, and otherwise once a minute. At first it was always 2 s, which cost an idle broker 86,400 requests a day. A partition of plain records always has one, however slowly it uploads.

The list is part of the restore's plan. Readers wait at it during the copy, and the promotion moves it to the partitions' write-offs, where the usual commands decide it. It is not put there at first, since a doubt stops uploads, and a large restore needs those to free its disks.
A committed transaction whose marker was not uploaded gets one at the end of the copy. Otherwise the promotion would abort it, and the operator could not show it.

## Options

Only the last was built. The first was [tried earlier](results/restore-up-to-the-slowest-partition.patch).

| | against |
|---|---|
| Drop all beyond the slowest partition | With one idle partition it restored none of 478 transactions |
| Idle partitions upload empty manifests | An object for each partition and interval, where a horizon is about 30 bytes of one for each broker |
| Markers list their partitions | Exact, but every commit pays, and old objects still need this rule |
| Judge each marker by its own time | A transaction whose markers lie on both sides of the limit is shown in one partition and in doubt in another, so an abort tears it. Hence the serial numbers, and a look at the last minute of the other topics |
| Holes, horizons and serial numbers | The restore reads the doubtful objects twice |

## Tried under load

Five librdkafka producers wrote transactions of one to four records to six partitions of two topics, and aborted one in seven. Nodes were killed and paused five times, one broker was paused, and then all were killed.
In eight runs of about 2,600 uploaded transactions each, no aborted one was shown, and no part of one before the decision or after `abort --restored`. After `commit --restored` all that had been uploaded was shown. Two runs also killed the command and a broker amid the restore.

## Notes in place of stamps

The first proof was wrong for a busy partition. A stamp errs late, so it can date a marker, but not the beginning of a hole. After an outage of the controllers it is [late by all of it](bugs/restore-believes-late-stamps.md).
From level 7 on a leader *notes* its log's transactional end twice a second, with a time that the controller has confirmed. Each object's head has the latest note that it covers, and the stamp of the last marker, so that partitions without transactions are not read.

To use no time at all was considered. Serial numbers say nothing of a partition to which a producer does not write, so nearly every transaction of the history would be in doubt.
For the same reason older objects still go by their stamps: without those, `abort --restored` would hide all that they have.

The windows of 10 s and 60 s are gone. Every topic is read from the first hole on, or from the last batch of a transaction that ended after it, so each restore sees the same markers. That reads more than before: up to an upload interval of every transactional topic.
A topic remembers what its restore gave up, for later restores of its cluster, and a restore with a loss searches the topics that were restored before it. A partition without objects is known by its horizon.

## Limits

- A stamp that a suspended machine made too early can pass for a proof.
- A leader that has just started knows nothing of the kinds of its unuploaded batches, and vouches only after its next upload. A folder that its cluster has forgotten never gets a horizon, and puts all later transactions in doubt.
- The partitions of a mirror's copy lag each by itself, so for copied transactions the times prove little.
- The plan has an entry for each producer and partition, up to `controller.max_config_bytes`: about 1.3 million by default.
