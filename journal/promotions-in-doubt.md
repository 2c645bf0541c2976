# A forced promotion leaves in doubt what it cannot prove whole

Date: 2027-01-10. Status: current.

## The problem

A forced promotion [showed parts of transactions](bugs/forced-promotion-tears-a-transaction.md) in five runs of six. The copy cannot know which partitions a transaction wrote to, and the source is gone.

## The rule

One broker asks the source in *rounds*: it lists the topics, and then asks where each log ends. All of a transaction's batches are committed before its first marker. So one with a marker before a round's ends has all its batches before the next round's, and is whole once the copies have reached those. The first round's ends are then a *cut*.
The cut goes into the metadata every 30 s, when the source falls silent, and before a forced promotion or the mirror's deletion. A survey for `mirror status` counts as a round, so nothing that it has found copied from a quiet source is in doubt.

A round is no snapshot, so a transaction's markers can lie on both sides of a cut. The promotion therefore reads the headers from an earlier round on, in which none of the later transactions had begun, and draws one line for each producer.

| markers of | what orders a producer's transactions |
|---|---|
| Hawser | The serial number |
| Kafka with transactions v2 | The epoch |
| Kafka before that | Nothing. The line is moved back to a pause between the markers' timestamps. A wrong pause shows no part unasked, but an abort can then hide a part of a whole transaction |

A producer's last whole transaction may still be open in a copy, where the promotion aborts it. So it is in doubt too, if that producer has an open transaction in a partition without its marker.

The first version left each partition's fork at its end. A tester then found that a reversal's plan called the hidden transactions copied. So the fork is now the first offset in doubt.

## Options

Only the last was built. The others were rejected by argument.

| | against |
|---|---|
| Compare the markers' stamps with the time at which every partition had caught up | One number to store. But a copy's stamps are the source's ages, which are too early after an outage of the copy, and Kafka's go by its wall clocks |
| Take a cut only once the copies' last stable offsets have passed the next round | Exact with two offsets and no rule for open transactions. But one transaction that stays open would put everybody's in doubt for as long |
| Keep the cut in memory only | A restart after the source's loss would leave the whole history in doubt |
| One range for each partition, in place of a line for each producer | The smallest request, but an abort would tear the transactions that straddle it |
| Cuts in the metadata, and a line for each producer | Five requests to each of the source's brokers twice a second, and less often for a wide mirror |

## Limits

- A partition that has halted, or is offline at the source, holds the cut back, and every transaction since is in doubt.
- A partition of the copy that is offline at the promotion is not searched. The command says so.
- The doubts are recorded just before the promotion, 10,000 to a request. If the command is killed in between and the mirror is resumed, they stay until they are decided.
- Groups' offsets are copied by themselves, and may be ahead of a transaction that is then hidden.
