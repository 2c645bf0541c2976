# Batches were stored that stock consumers cannot read

Status: fixed, other

Fixed. A stop, and records skipped. The review's shell 7.

**How it showed.** One LZ4 batch stopped librdkafka's and Java's consumers for good. Of a gzip batch with two members, librdkafka silently skipped the second.

**Cause.** A batch was accepted if our own decoders could read it, and they forgive more than the clients' do.

**Fix.** A producer's batch must now keep to what all decoders share:

| codec | must have |
|---|---|
| LZ4 | no empty block, and a plain end mark. A block with a match ends in five literals, and its last match begins 12 bytes before the greatest block size |
| gzip | one member, nothing after it, and no name or comment of 512 bytes or more |
| zstd | one frame |
| Snappy | no empty block, and only the usual versions in Java's header |

The LZ4 format measures the 12 bytes from the block's own end. Decoders measure from their buffer's, so we do too, and refuse no encoder that works with Kafka.
The review reproduced the first two rows. The rest comes from what we know of Go's and Python's decoders, and was not tried against them.
A header's name must also be UTF-8, as the protocol says, because kafka-python's parser throws on any other.
Batches that are already in a log are read as before, so that compaction and searches by time go on. Nothing repairs them.

**Cost.** A second walk over the sequences of each LZ4 block, which was not measured. Kafka accepts some of what is now refused.

**Tests.** `what_some_consumer_cannot_decompress_is_refused_but_is_still_read_from_a_log`, which fails if `check` passes `Origin::Log`,
as does `a_headers_name_must_be_utf_8`.

**Review.** Java, librdkafka, kafka-python, aiokafka, franz-go and sarama each sent 243 values with each of the four codecs: zeros, random bytes and text, from empty to 900 kB, and at 20 sizes around each of 32, 64 and 128 KiB. None was refused.
