# The Kafka codec: a library, except where records pass

Date: 2027-01-04. Status: current. First written with the code of commit 385aca2.
The command lines behind its figures were not recorded.

**Problem.** Some forty requests, most in many versions, must be read and written. Two of them carry
all the traffic, and any of them may come from an attacker.

## Options

- **`krabka-protocol` 0.8** needs rustc 1.98 and we build with 1.95. It was not measured.
- **`kafka-protocol` 0.19** is generated from Kafka's schemas and builds here.
- **By hand.** Only reasoned about for the whole protocol: thousands of lines that say nothing new.

We use `kafka-protocol` for everything but record batches, Produce, and the answer to Fetch. The
tests compare those, in every version, with the library.

Measured on one core of a busy machine, release build, best of 15 rounds, records of 500 bytes:

| | library | by hand |
|---|---|---|
| decode and check a Produce of 1 record | 0.51 µs, 3 allocations | 0.36 µs, 1 |
| 32 partitions of 1 record | 10.1 µs, 34 | 6.2 µs, 4 |
| 1 batch of 100 records | 12.7 µs, 3 | 3.0 µs, 1 |
| encode a Fetch answer of 960 batches (560 kB) | 45 µs, 34 | 23 µs, 1 |

Speed alone would hardly justify it. But the library decompresses a batch whole and copies fetched
records twice, and our own types let the broker's thread pass records on without reading them.

## False counts

The library accepts an array's count if that many bytes remain, then reserves that many elements.
A CreateTopics of 16 MB made it reserve **1.79 GB**. A frame limit small enough to cure that would
refuse the assignment of a large group. So the library reads through a buffer (`rationed.rs`) that
lets a request spend 524,288 fields, with a long string counting as one. That frame is now refused
before anything is reserved, and one that claims just under the ration takes 58 MB.

## Compressed batches

They are checked as a stream and stored as they came. Checking 100 records takes 2.8 µs
uncompressed, 22 with LZ4, 26 with snappy, 33 with zstd and 114 with gzip. A bomb of 65 MiB is
refused within 8 ms and 140 kB in each codec. That does not count zstd's own window, which is
allocated by C code, may be declared as up to 128 MiB, and is touched only as far as it is filled.

**A wrong guess:** that `lz4_flex`'s frame reader would do. It clears a buffer of the block size that
the frame declares, so a batch of one record declaring 4 MiB took **157 µs and 4.2 MB**. Reading the
frame ourselves and giving the library only its blocks takes 0.48 µs and 10 kB. (For 100 records it
is a little slower, 22 µs against 17.) It also lets us refuse linked blocks, which Java cannot read.

## Fuzzing

`proptest` mutates valid input and mends its checksums. It is not guided by coverage. Three million
cases for each of four targets found no panic and no allocation over the ceilings. CI runs 20,000.
