# A mirror committed an aborted transaction whose marker had been compacted away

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

**Limits.** If a fetch's holes have fewer offsets than there are such transactions, a substitute takes the place of the producer's next marker. If that fetch has none, the partition halts.
A change of leader between that hole and that marker leaves the transaction to the comparison. A missed tombstone still halts the copy.

**Tests.** `a_transaction_stays_aborted_though_its_marker_is_compacted_away_during_a_pause` gave the same halt before. Those in `crates/mirror/src/transactions/tests.rs` try every size of fetch, and a change of leader at every offset.
