# Where a topic's codec is applied

2027-01-08. Current.

`compression.type` was refused. That failed Debezium's task, and left Spring with a topic of one partition. Honouring it must cost other topics nothing.

| where | why not |
|---|---|
| On the broker's thread, at the append | That thread serves every topic, and gzip of one full batch takes tens of milliseconds |
| When the journal is sorted | Replication and the journal would carry the uncompressed bytes, and replicas' bytes would differ until each had sorted |
| While the request is decoded | The decoder tries a request up to four times, with growing allowances, and those count bytes, whatever the codec's level |
| **After decoding, on threads of their own** | It decompresses a second time if the producer used another codec |

Only the last was built. The broker tells the I/O layer which topics need it, so other writes pay one lookup in a map that is mostly empty.
The limits on timestamps and on a record's size need the same second reading, and share it.

That step refuses nothing: it only notes an objection. Otherwise the retry of a stored batch would be called not written once its timestamps had grown too old.
A batch that would grow over 32 times keeps its codec, since a small request could otherwise take 64 MiB.

One idempotent `kcat -P` wrote a million uncompressed JSON lines, 199 MB, to one partition of `hawser dev` in memory, on a busy machine. The first run of each was read back and compared.

| `compression.type` | seconds, in three runs | the node's processor time, s |
|---|---|---|
| `producer` | 2.1, 0.8, 0.9 | 0.9, 0.5, 0.5 |
| `lz4` | 2.1, 1.0, 1.1 | 1.0, 0.6, 0.7 |
| `zstd` | 1.8, 1.2, 1.3 | 1.1, 0.8, 0.8 |
| `gzip` | 2.8, 2.7, 2.6 | 2.1, 2.1, 2.1 |
