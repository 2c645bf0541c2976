# Transactions in doubt are left to an operator

Date: 2027-01-08. Status: current.

## The problem

A log that loses its tail can lose a transaction's marker, its records or its decision. Offsets used to skip unasked, so the brokers
[worked the outcome out](transaction-markers.md#markers-that-a-partition-has-lost): from marker histories, stand-ins, sweeps, a survey of every partition, and at last a timer.
Three bugs stayed open ([1](bugs/torn-transaction-is-not-always-hidden.md), [2](bugs/skipped-commit-takes-a-later-abort.md), [3](bugs/forgotten-commit-ends-in-two-ways.md)),
and the third has two histories with the same evidence. One offline partition timed out every producer's first commit after a skip. A cluster that had lost nothing paid too:
each record of a transactional id listed its last marker in 32 further partitions, at about 40 bytes each.

Offsets now skip only where an operator has accepted a loss, so there is somebody to ask.

## The rules

1. A partition takes no write and no marker of a producer that is open across its loss. That needs no stored state: the transaction's first offset is before the loss.
2. A coordinator that loads a log with a loss *retires* each producer id whose last record is before it, and forgets its open transaction.
3. It still delivers a decision that it has kept, but not to a partition that has had a loss since it was added.
4. No commit is granted if a partition has had a loss since it was added.
5. A marker that was sent before a partition's loss is ignored,
6. and so is its receipt,
7. and a coordinator's grant of a write, after a loss in either log.
8. The operator's marker has the last producer epoch, which shuts the producer id out of the partition.

A leader asks all coordinators about what is open across its loss, which retires those producer ids, and about all that is open when a coordinator has loaded a log with a loss.
What no coordinator will end is in doubt, and goes into the heartbeat. The decision is Kafka's WriteTxnMarkers, which may commit only such a transaction.

A committed transaction that may have had a batch among lost headers has no open state to hold readers. It is listed in the partition's write-off, a fetch stops before it,
and the decision is a change of the metadata. The last stable offset does not go back for it, so consumers that are past it go on.

## The model check

`testing/model-check/tests/transactions.rs` has one transactional id, two partitions, and markers and receipts that come late or twice. Any of the three logs can lose any tail.
It models the rules, and shares no code with them. It has no gaps, and every broker hears of a loss at once. Two transactions with two losses are 3,024,405 states; three with one, run once, were 1,706,742.
Leaving out any one rule breaks a promise within 131,000 states. Rules 3, 5 and 6 guard against a late copy of a lost marker, which would end the next transaction.

Its first run failed. A retired id's last marker, while it is on its way, does not vouch for what is open in that partition: that can be a later transaction. So the leader asks again.

## Options

Only the last was built.

| | against |
|---|---|
| A serial number in each batch, and each id's aborted serials at the coordinator | Changes the layout of every transactional write, and the survey stays for the coordinator's own losses |
| Retire every producer id of the cluster at any loss | Needs no question, but one lost partition of 50 would fence all producers |
| Keep the decisions in the metadata, by producer id | One id's open parts can be of different transactions, and the list would never shrink |
| Decide within `elect-unclean`, before the partition reopens | A coordinator's loss shows in other partitions, and plain writes would wait too |
| Hold, retire and ask | An operator is needed even if the skip lost nothing |

## What is left

- A transaction that surely lost a batch is hidden by `elect-unclean` itself, which names it first. Nothing about it is in doubt.
- [Some other partitions of a torn transaction](bugs/torn-transaction-shows-in-other-partitions.md) still show their part.
