# What a sequence number proves

Date: 2027-01-04. Status: superseded in part by [which batch is a retry](retries.md).

Three defects had one root: the leader believed a batch's producer id and sequence number.

## A used sequence is not a retry

franz-go starts its sequences again after `PurgeTopicsFromProducing`, and anyone could write under the next producer id, since
ids were consecutive. Either way the leader called new records duplicates, and clients took that for success.

Each batch's header now has a fingerprint of its keys, values and headers (`protocol/batch/fingerprint.rs`). It is computed in
the pass that already checks the records. Five fingerprints of 40 bits took the place of five record counts, so a producer's
entry still has 96 bytes. The batch's CRC would have been free, but it covers what a retry may change.

| `Submitted::check`, uncompressed, ns per KiB | without | with a fingerprint |
|---|---|---|
| 16 records of 1 KiB | 33 | 131 |
| 64 of 250 bytes | 92 | 239 |
| one of 250 bytes | 276 | 504 |
| 500 of 20 bytes | 508 | 1,091 |

That is the best of 200 loops of 100 calls, in a throwaway program at `opt-level=3` on a busy machine. At 10 MB/s of
250-byte records it is about 0.15% of a core.

**Timestamps.** KafkaJS builds a retry anew, with the time of the retry (`protocol/requests/produce/v3/request.js`), so
timestamps cannot always count. But after a purge franz-go may send an equal payload as new records, so they cannot always be
ignored. A restart begins at sequence 0, so timestamps count only there. We first let them count from Produce version 8 on, which KafkaJS
does not speak. Then our own load generator, which also stamps a retry anew, was refused for good whenever a producer's first answer was lost.
Other clients will do the same. So timestamps now count only for a connection that names itself `kgo`, as franz-go does.

**The answer to a mismatch** is `OUT_OF_ORDER_SEQUENCE_NUMBER`. Java and franz-go take a new epoch and store the records, and
the others report a failure. `UNKNOWN_PRODUCER_ID` would let librdkafka recover as well, but only from a batch that it has not retried.

**Retries from before the last five** are real: Java leaves batches with a silent leader while it writes to the new one
([how we learnt that](bugs-torture.md)). They got `DUPLICATE_SEQUENCE_NUMBER` on their sequence alone. Searching the disk was
rejected, unmeasured: the original may be a request timeout's worth of traffic back, and any client could ask for that search. Instead
the producer state keeps the fingerprints that a later leader epoch pushes out (`ledger/overtaken.rs`), and the leader looks through the
latest headers in memory. Both give the offset, so that error code is no longer used.

## Producer ids

The low 32 bits are a Feistel permutation of a counter, under a key that each process draws for itself. A key for the whole
cluster would hide more bits, but would have to be stored and sent, and the id's other fields must be readable or distinct anyway. Bit 62
is set, which keeps clear of ids that Kafka issued.

## A producer that the partition does not know

The partition kept only the greatest id that had expired, and took any sequence from all ids below it. It now lists where each
expired producer stopped (`ledger/expired.rs`), so both those and newcomers are held to the exact sequence. Beyond 16,384 the list becomes a
Bloom filter, which still tells most newcomers apart, but cannot say which sequence is due.

In a re-created topic, producers go on with their old sequences, and librdkafka dies of the refusal. Carrying producer state over
from the deleted topic would be exact, but its replicas may be on other brokers, and are gone. So the metadata notes that a name
was used before, and a producer id tells whether it is older than the new topic (`metadata/reused_names.rs`).

What is left is a producer that may have a past which the partition cannot know. Kafka takes its first batch to arrive, and so can
take the second before the first. We refuse that batch once, retriably (`produce/probation.rs`). Clients retry from their oldest
unacknowledged batch, so the first batch of the retry is where the sequence resumes. We first kept that refusal with the connection, which
would have starved a client that reconnects after each error.
