# Quotas, and clients that mean harm

Date: 2027-01-04. Status: current. First written with the code of commit 9bfbd44.
The command lines behind its figures were not recorded.

## What a bad client could do

We attacked one broker of three while a Java producer wrote 2,000 records a second to all three. These are single runs
of 8 s on a busy 32-core machine, so only the large differences mean anything. Undisturbed, its p99 was 27 to 35 ms.

| attack | before: p99, broker's peak memory | after |
|---|---|---|
| 200 connections fetch 16 MiB each and never read | 2,062 ms, 6.6 GB | 69 ms, 0.42 GB |
| 200 connections flood ApiVersions | 277 ms | 29 ms |
| 200 flood Metadata for 1,000 partitions | 269 ms | 197 ms |
| 8 send Metadata for 100,000 names | 4,861 ms, 0.45 GB | 35 ms, 0.23 GB |
| 8 send ListOffsets for 100,000 partitions | 5,605 ms, 1.2 GB | 54 ms, 0.22 GB |
| 8 send DescribeConfigs naming one topic 20,000 times | 1,239 ms, 4.3 GB | 127 ms, 0.18 GB |

**Wrong guess:** that a budget on requests' bytes bounds their cost. It let 32 MiB of them into one step of the broker,
and a write needs several steps. Now a step takes 256 KiB of such requests (`node/clients/lane.rs`). We reasoned about a
fixed rate for each address, and dropped it: any rate either slows honest readers of many partitions or is too high to help.
The lane is clocked by the steps themselves. Repeats in DescribeConfigs and OffsetFetch are now answered once.

**Unread answers** were bounded for each connection and not in all. Making a Fetch wait for memory would have let a few
hoarders stall every reader, so instead each gets a sixteenth of what is free, much as ports share a switch's buffer.

## Where a quota is enforced

In the connection, not in the broker's state machine, because muting means not reading. The options were only reasoned about:

| a request that overspends | what goes wrong |
|---|---|
| waits, and is then served | with many connections on one allowance it outlasts its client's timeout, and is sent and charged again |
| is read, and held | it holds memory that other clients need |
| **is served, and the next one is left in the socket** | a new connection gets one request free, so it first waits up to 5 s for the debt |

The third is Kafka's, but for that wait. The client id is read from the frame's first bytes, before the rest is taken in.
At 2 MB/s, Java's producer sent 40,000 records of 1,000 bytes at 2,028 a second, and four kcats sent 20 MB in 8.8 s.
At 4 MB/s, kcat read 40 MB in 9.6 s and Java in 10.1 s.

`request_percentage` is refused. A step serves many requests at once, and dividing its time among them would be invention.

## New producers

Limiting InitProducerId would do nothing: an id costs no memory until it writes, and a client can make one up. So a producer
counts when a connection first writes with it. A fleet that reconnects must not count again, so the last 200,000 to 400,000
ids are known by sight. Over the limit the connection is closed, which every client retries, and which holds no memory.

## A mistake of ours

The wait for a request's first bytes was merged with a change to how sockets are read, and kept the old way. An idle
connection with half a request then took 8.2 kB, against 3.6 kB once mended. The test of idle connections caught it.
