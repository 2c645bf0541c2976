# Which batch is a retry, and whose producer it is

Date: 2027-01-05. Status: current, but for [the hash](one-hash.md). It replaces the parts of [what a sequence number proves](producer-sequences.md) about timestamps,
old retries and expired producers.

## A keyed fingerprint

Requests are decoded on threads that have no metadata, so the key cannot be used there. The records are hashed with SHA-256 instead, and the
broker's thread keys those 16 bytes with SipHash. The key is the cluster's secret, a metadata record, so it lasts as long as the topics do.
Deriving it from the node secret was rejected: that is optional, and may be replaced. The old XXH64 hash is still computed, since a
cluster below level 3 must store it, and retries of such batches must be recognised afterwards.

## Binding an id to a user

We first wanted a keyed tag in the id. An id has 62 bits, of which uniqueness takes 52. With a tag of ten bits, a user could still fence
60 of 60,000 trucks. Recording the first writer as the owner fails too: an id that is seen in one partition can be claimed in another.
So nothing is verified. The leader replaces the id in the batch's header with a keyed hash of id and user, and a thief merely becomes another
producer. The body keeps the client's id, so no checksum is computed again. Transactional batches keep theirs in both places, because markers
and consumers go by it.

## Timestamps

The same records at sequence 0 with other timestamps are a retry from KafkaJS, and new records from franz-go after a purge. Both can come on the
same connection, after a success has been sent. A false acknowledgement loses records and a refusal does not, so the doubt goes to the
refusal, with one exception: the producer's only batch, in a version of Produce that KafkaJS can send, and with [the leader epoch that it writes](bugs/equal-first-batch-dropped-in-old-versions.md).

## Old retries

We had rejected searching the log, since any client can ask for it. But no list in memory is long enough for every crowd, and a client that may
read can ask for as much work. The search reads at the priority of backfill, a few megabytes at a time. The list stays, as the quick path.

## Clients that keep their epoch

Appending any other batch under a used sequence would let KafkaJS go on at once. It would also double records for sarama, which can pack a retry into
a batch of another size. So the first such batch is refused, which makes sarama take a new epoch, and only a second one is believed.

## Expired producers

A partition can never know that a producer is gone for good, so it forgets none. Once 8,192 have expired they are written to disk as one *page*, and
memory keeps four bytes of each. A Bloom filter would have been smaller, but it fills up, and then every newcomer costs a read. The four bytes
still grow without bound, by a thirtieth of what the table did. They count toward the budget below, and [move to index pages](bugs/archived-producers-fill-their-budget.md) when that is short.

A returning producer gets one retriable error while its page is read. Holding its request would let its next batch overtake. What is read stays in the
leader's cache and never enters the producer state, so followers need no disk to apply a batch.

Each replica archives at its own pace, so one replica's page cannot repair another's. Each page is therefore written to two files. A follower that is
sent the whole producer state gets the leader's pages first, in place of its own. That is also how a leader mends a page that is lost from both files: it hands the partition to a follower, and asks for its state.
A leader [sends only the changes](bugs/jump-overwrites-an-unarchived-producer.md) just to a follower that it has sent all its pages, since its entries may be incomplete without them.

A marker for an archived producer is dropped while its page is read, since the coordinator sends it again. The entry that a marker starts has no sequence, and the one that a write starts has
no last marker, so the leader takes those from the archive.

## Idle producers

Nothing in the archive depends on a producer having expired, so it also bounds memory. Over `broker.producer_memory_bytes`, the largest table is halved at each tick. Refusing new producers alone would have let
one client shut all others out for a day. A table is also halved at 262,144 producers. That bounds a sweep, a full save and a load, without cutting any of them into pieces that a crash could separate.

The budget is sized for a fleet, so each connection also has a share of new pairs (`produce/newcomers.rs`). A share for each address or user was rejected, since a whole fleet may have one of each.
