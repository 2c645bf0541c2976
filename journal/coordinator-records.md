# The coordinators write Kafka's records

Date: 2027-01-05. Status: current. Replaces "What is logged" in [coordinators.md](coordinators.md).
Checked with `cargo test -p hawser-clients --test clients internal_topics`.

## The problem

Lag monitors read `__consumer_offsets` themselves. Ours held the coordinator's structs in a positional encoding, so Burrow
was reported to show a lag of 0 where it was 1,500, and any change to a struct would have made old records unreadable.

## Which version of `OffsetCommitValue`

The options were reasoned about, and only the chosen ones were built. Nothing here was timed.

| | for | against |
|---|---|---|
| version 4, as Kafka 4.1 and later write | has a field for the topic's id, and tagged fields | It broke Burrow (its pull request 851) and kminion (franz-go's issue 1105) until their releases of late 2025 |
| **version 3**, as Kafka 4.0 writes | every reader knows it | no room for anything of ours |

Kafka 4.4 itself still writes `GroupMetadataValue` in version 3, which has no tagged fields either. So our own fields go in a record
header, in the encoding of the other stored formats. We do the same for the records that do have tagged fields: there is then
one mechanism, no tag of ours can collide with a later one of Kafka's, and a test can demand that Kafka's own code encodes
each key and value of `__consumer_offsets` to the very same bytes.

## Keys have names

An offset's key names its topic, where ours had the topic's id. If offsets were still held by id, the tombstone for a deleted topic's
offset would erase the offset of a new topic of that name, at the next load. So they are held under the key of their record, with the id beside them.

## One record for a classic group

Kafka's record holds all the members. We had one for each, and logged every departure, so that a new coordinator does not wait
for a member that has left.

| | against |
|---|---|
| write the group only when a rebalance ends, as Kafka does | a generation's number can be used twice, and members that left come back after a failover |
| write the group at each departure | a group of n members that shuts down writes n²/2 members |
| keep our records, and write Kafka's beside them | everything twice |
| **write the group when its phase changes, and a small record for a departure in between** | a key type of our own |

One cost remains, and is Kafka's too: a static member that restarts now writes its whole group, where it wrote only itself.

## What we got wrong

For a member of the consumer protocol we left out the tagged field `ClassicMemberMetadata`, since its schema says `"default": null`. Kafka's
generated code reads a missing field as an empty structure, and writes the null out. Our own decoder agreed with our encoder, and the bytes
even survived Kafka's decoding and encoding. Only a test that looked at what Kafka had decoded showed it.

## Not shown

Burrow and kminion could not be installed where this was written. The versions that they accept are taken from Burrow's source and from the
two threads above.
