# A mirror committed an aborted transaction whose marker had been compacted away

Status: fixed, wrong answer

Fixed. A wrong answer in the copy of a compacted topic, if the mirror was behind by more than `delete.retention.ms`.

**How it showed.** Torture's `mirrored` seed 3 failed once, because `balances-1` halted as "truncated" from offset 3026. The source had lost nothing. The copy's journal showed the rest.
The second site lost power at offset 3123, with a transaction open that deleted the key of record 3026. The source aborted it, and within four seconds removed its records and its marker.
The mirror copied past that hole, so the transaction took its producer's next commit, at 3149. The comparison then missed the key's value in the copy, which it blames on a truncation.

**Cause.** A hole was trusted to hold no marker until the comparison said otherwise. By then readers had seen the aborted records, and a forced promotion kept them.

**Fix.** Before a transaction from an earlier fetch passes a hole, the fetcher reads the source again from that transaction's first offset. If any of its records is left, so is its marker.
If none is, it was aborted or wholly replaced, and the copy puts an abort of its own, a *substitute*, into the hole. That needs nothing of the source, so it holds for Kafka too.

| rejected by argument | why |
|---|---|
| Only name the halt's cause better | The wrong answer stays |
| Halt at a hole while a transaction is open | A changelog always has one open, so its first copy would halt |
| Halt only if its records are gone | Any pause that spans one pass of compaction would halt a changelog, though its markers stay for a day |

**Cost.** Two more fetches at such a hole. A fetch of compacted history is cut after its last hole, so that the next needs none.

**Limits.** The partition halts if a fetch's holes have too few offsets for the substitutes, or if a transaction's records are gone and [the copy has been behind](copy-aborts-a-purged-tombstone.md) for `delete.retention.ms`. So it does at a missed tombstone.

**Wrong guess.** That holes are hardly ever too small, so that each such one could halt the copy. They often are, where a pass of compaction has ended just beyond the copy.
`1dbc1606` therefore passed those that seemed recent. That could show aborted records if the copy misjudged its lag, so the needless halts are back.

**Measured.** Producers aborted half of their transactions on four compacted partitions, while the mirror was paused again and again, for up to 2.5 s. The present rule halts at least as often as the second row's, and was not measured.

| build | producers | `delete.retention.ms` | pauses | after which the copy showed aborted records | halted partitions |
|---|---|---|---|---|---|
| before | 6 | 100 | 19 | 8 | 15 |
| halts at each hole that is too small | 6; 30; 30 | 100; 100; a day | 45; 33; 33 | 0 | 0; 1; 3 |
| `1dbc1606` | 6; 30; 30 | 100; 100; a day | 21; 28; 43 | 0; 0; 0 | 0; 3; 0 |

**Tests.** `a_transaction_stays_aborted_though_its_marker_is_compacted_away_during_a_pause` gave the same halt before. Those in `crates/mirror/src/transactions/tests.rs` try every size of fetch, and a change of leader at every offset.
