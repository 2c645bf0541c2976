# A mirror can miss a purged marker in a small hole, if it misjudges how long it was behind

Open. Found by reading, and never seen. What [a fix](copy-misses-a-purged-marker.md) has left. The copy shows an aborted transaction, and its comparison then halts it.

It needs all of these:

- Two or more transactions are open in the copy, and the source has compacted away all their copied records.
- It has purged the abort of one, and that producer writes again before the holes have an offset for each.
- The mirror believes that it was behind for less than `delete.retention.ms`. Either that config was lowered and raised again unseen, or the source is Kafka and the copy's whole cluster was down, so that its time stood still.

Halting at every such hole would cure it, but halted a sound copy in 3 of 33 short pauses.

**Test.** `a_hole_that_is_too_small_is_not_passed_if_it_only_seems_recent` is expected to fail.
