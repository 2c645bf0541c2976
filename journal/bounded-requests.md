# Bounding what one request can cost

Date: 2027-01-04. Status: current.

## The problem

A check from outside found four ways for one client to stop a cluster. A search for the greatest timestamp decoded one batch once
for each of its records, and the broker took the silent read thread for a hung disk. A fetch compared every aborted transaction
with every batch. A 1 MB group id, repeated in 1,100 tombstones, outgrew a message between brokers, and 75 configs of 15 MB did
the same to the metadata image. Both panicked, and again at every restart.

Reading every request for the same two shapes, a string without a limit and a product of two counts, found about fifteen more.
[docs/limits.md](../docs/internals/budgets.md#one-request) lists the limits that came of it.

## What was chosen

**Strings are limited where requests are decoded**, to Kafka's 32,767 bytes. The decoder's buffer already saw every field's length,
so the limit covers all requests, and any that are added. The connection is closed, as in Kafka. Shorter limits for ids were
rejected, since they would refuse what Kafka accepts. A coordinator counts a group's id once for each offset instead.

**A search is a list of ranges still to go through**, and does one piece at a time. Making it linear would not have been enough:
one late timestamp at the start of a segment makes the time index useless, and a slow disk needs minutes for a segment.

**Hung reads still stall a disk, but later if it writes.** Never stalling it would leave a leader that cannot serve its history.

**A deletion first says that it has begun.** Without that record, a crash after the first batch left 168 of a group's 200 offsets
(`a_deletion_that_a_crash_cuts_short_...`, with the record taken out). Expiry needs none, since each offset expires by itself.
A group's members stay one batch of at most 64 MiB, because half a generation is no state at all.

**The metadata image is bounded, and not split.** Frames for its pieces would still have to be put together in memory before a broker
could apply them, so they would only move the limit. What did stand in a large image's way was the link: it broke when 256 MiB
waited, and the controller queued the image again every 2.4 s. One large message no longer counts, and is not queued twice.

**Patterns are compiled to DFAs.** The library that was used before takes time in proportion to the pattern for each byte of each
name. A budget for that worst case would have refused ordinary patterns on large clusters. Now matching takes one step for each
byte, and compiling is bounded by counting its steps. A limit on the DFA's size [did not bound its time](bugs/patterns-stall-a-broker.md).

## Measured

Three brokers on a busy machine, dev profile, with a script that speaks the protocol and asks each broker for ApiVersions every 10 ms.

| | result | longest wait for ApiVersions |
|---|---|---|
| a group with the longest id commits offsets | refused after 4,000 | 43 ms |
| that group is deleted | 0.9 s | 277 ms |
| 1,200 topics with two configs of 32,000 bytes each | the last 153 are refused | 112 ms |
| a broker is killed and started, with that image | ready after 1.0 s | |

## What is left

Deleting a group that fills its coordinator is one step of the broker's thread, as the 277 ms show, and so is the expiry of all
the offsets that come due together. Listings are linear in what exists, and are not paged.
