# Formats that can evolve, and feature levels

Date: 2027-01-05. Status: current.

**Problem.** The in-memory structs were the formats, through postcard, which is positional. One new field in `TopicSettings` passed every test, and then made each
controller panic on its own data. Peers needed exactly the same protocol version, so the first change would have ended rolling upgrades.

## The encoding

The times are for 20,000 partitions with three replicas each, and leave out any conversion from the in-memory types, which the two derives would need.

| | size | encode | decode | an unknown field | code for each type |
|---|---|---|---|---|---|
| postcard (before) | 1,226 KB | 1.7 ms | 2.2 ms | misread | none |
| `prost`, derived | 1,465 KB | 2.0 ms | 4.2 ms | dropped silently | a second type and two conversions, since every nested message is optional, every enum is an `i32`, and there are no newtypes |
| `minicbor`, derived | 1,690 KB | 6.6 ms | 5.0 ms | dropped silently | the same, or else attributes on the in-memory type |
| **`minicbor` under `schema!`** | 1,770 KB | 3.0 ms | 2.2 ms | refused | a line or a few |

Both libraries were given a value with a field that they did not know, and both returned `Ok` without it. That decided against their derives. A controller
that drops a field when it reads the log writes its next snapshot without it. The alternative is to carry unknown fields along, but a node that stores a topic config which it does
not understand does not honour it either. So readers refuse, and the feature level sees to it that they never have to. Neither derive knows of levels, so neither could
stop a new field from being written too early. `bilrost` can report unknown fields, but has no levels either; it was not tried.

So `minicbor` encodes and decodes, and a declarative macro states the fields, much as Kafka's JSON schemas do. The schemas of 173 types took 574 lines.
Second types with conversions were written only where memory holds more than the format: the cluster, the ACLs, the metadata image and the producer state. Those
take 20 to 90 lines each, which is why the rest have none. The price is a macro of our own, of about 170 lines. In return a schema is also data, so the golden
samples are generated, and no kind of message can be forgotten.

## The hot path

| message | head, in bytes | encode, in ns | decode, in ns |
|---|---|---|---|
| `Feed`, 1 batch of 200 B | 77 → 107 | 255 → 262 | 307 → 269 |
| `Feed`, 100 batches of 200 B | 5,324 → 7,312 | 15,037 → 12,836 | 16,566 → 14,700 |
| `Feed`, 10 batches of 16 KB | 554 → 755 | 1,661 → 1,470 | 3,524 → 3,224 |
| `Pull`, 100 updates | 1,027 → 1,540 | 2,909 → 2,673 | 1,174 → 1,654 |

A batch and its acknowledgement together cost about a tenth less CPU than before, and 25 bytes more on the wire. Decoding a `Pull` alone is 5 ns slower for each update.
Batches' bodies are still not copied. The throughput of a whole cluster was not measured.

*A wrong guess:* that CBOR would decode about as fast as postcard. At first a `Feed` took a third longer and a `Pull` four times as long. The reader now takes one-byte items
without a call into the library, the generated functions are marked for inlining, and `Progress` has a fixed layout. These three were not measured apart.

Each figure is the least of three runs of [compare.rs](results/formats/compare.rs), on a busy machine ([raw results](results/formats/times.txt)). To repeat them, check out commit 7b495db as `old`, with its
version changed to 0.0.1, and this commit as `new`. Put `compare.rs` and `Cargo.toml.txt` (as `Cargo.toml`) in a third folder beside them, and `cargo run --release` there.

## Feature levels

- **One number for messages and stored data.** Two would need a table of which goes with which. Peers speak the newest level that both support, so that the I/O layer need not know the
  metadata. That adds a round trip to making a connection. What is stored follows the cluster's level.
- **Levels begin at 2,** because every earlier format began with a version of 1, which CBOR reads as the number 1. Old controllers' data is thus refused by the same check as any other level.
- **Brokers' ranges are in the metadata, and controllers' are not.** A broker that is down must still block an upgrade, and the log orders its registration against the upgrade. Controllers
  do not register, so the active one requires a recent message from each.
- **The entry that raises the level is written at the new level.** So the records that follow it in the same entry may use it. An old controller cannot even accept that entry.
- **No downgrade of the level.** Kafka allows one only if no metadata has changed in between, which here is never the case.

## The second build

A cargo feature would have put a made-up field in the production code. The test applies a patch to a copy of the source instead, and builds it in the same `target` folder under another
version, so only our own crates are compiled again. A patch can rot, so the lint checks that it applies.
