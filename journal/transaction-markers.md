# Markers that may be late, lost or repeated

Date: 2027-01-04. Status: current. First written with the code of commit cf20d98.

## The problem

Links between brokers are lossy, so a coordinator repeats a marker until it is acknowledged. In the first
transaction protocol a producer keeps its epoch. A repeat that turns up after the next transaction has
begun therefore looks exactly like that one's marker, and would commit half of it. Kafka's marker carries
the coordinator's epoch, which stops a deposed coordinator but not a straggler from the current one.

There is a twin problem. A leader asks the coordinator whether a partition is part of a transaction, and
the marker may overtake the answer. The write then opens a transaction that nobody will ever end.

Both were found by reading the network's promises while designing, not by a test.

## Options

Only the last was built.

| | against |
|---|---|
| order markers by connection | our links promise nothing across a reconnection |
| raise the epoch with each transaction | that is the second protocol; most clients do not speak it |
| a guard in memory, cleared by each marker, as Kafka has for the twin problem | does nothing for the first; must also be cleared by each change of leader |
| number each id's transactions | four bytes for each producer in each partition |

The number goes where Kafka puts the coordinator's epoch, and each partition remembers the last that it
has seen. A marker that is not later is acknowledged and dropped. A write is let in only if the number
that the coordinator vouched for is later. Neither rule looks at a clock or at who led when. The four
bytes fitted in the padding of the producer's entry.

The coordinator's epoch is then not needed: a coordinator sends only markers whose decision is committed,
so a deposed one's are as true as its successor's.

## How we know

The simulator has both as stories, and as planted bugs: `append-a-marker-twice` is caught within 32 seeds
and `write-without-enlisting` within 8.

## What we got wrong

Writes wait in a queue behind the one that asked, and at first they all shared its answer. One seed in
5,000 showed why they cannot: a straggler from an old transaction asked and was rightly refused, the refusal
was slow, and the next transaction's first write joined the queue and was refused with it. A refusal now
holds only for the write that asked.

## Markers that a partition has lost

This part is [superseded](transactions-in-doubt.md), and its code is deleted.

A leader that [skips offsets](who-may-lead.md) may lack a marker that it had acknowledged. The coordinator therefore remembers each partition's last marker, and names it
with the answer that admits a write and with the next marker (`coordinator/src/transactions/marker_history.rs`). A partition that lacks it appends it first. Since that is done before
a transaction's first write, a marker that is missing later on can only be that of an earlier transaction.
It also names [the last four commits that an abort has followed](bugs/skipped-commit-takes-a-later-abort.md), for a partition that has lost several markers.
It remembers only so many partitions' markers, and names [a stand-in](bugs/lost-marker-of-a-forgotten-partition.md) for the others, of which it keeps [only the last abort](bugs/forgotten-commit-counts-as-aborted.md).

If the coordinator's own log has skipped, it cannot know what it has forgotten. The next transaction's number leaps by 65,536 for each skip, and follows an abort marker with the number before.
The stand-in is [sealed](bugs/commit-counts-as-aborted-after-two-skips.md) there, and goes before that marker. A former producer id's markers get [a record of their own](bugs/former-ids-commit-counts-as-aborted.md).
The coordinator also [asks the leaders for their open transactions](bugs/commit-is-granted-for-a-forgotten-transaction.md), and refuses the commit of one that it would not end.
A commit [waits for all their answers](bugs/survey-misses-a-forgotten-transaction.md), and is also refused if one knows a later epoch. A v2 commit whose marker one of them has is [decided again](bugs/forgotten-commit-ends-in-two-ways.md).

Only reasoned about: aborting all that is open at a skip, which hides committed records although mostly nothing was lost; and putting the number in each batch's header,
which is exact, but changes the one layout that every write uses.

## A client's own late requests

They carry no number, and we first wrote here that no broker can tell them from the next transaction's. [Their connection tells.](late-requests.md)
