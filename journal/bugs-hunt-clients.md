# A second look at what one client can do to a cluster

Date: 2027-01-04. Status: current.

A script that speaks the protocol attacked real clusters of three brokers, while three writers sent a record every 20 ms. Afterwards it
read back every acknowledged record, and none was missing. The times are the longest that a writer waited. They are from single runs
of the dev profile on a busy machine, so only their order of magnitude counts.

## The known attacks, replayed

| attack | at 1129887 | now |
|---|---|---|
| no file descriptors for 3 s, and for 25 s | not run | writes wait, and go on by themselves |
| 400 silent connections to every port, with 300 descriptors | not run | 0.05 s |
| the greatest timestamp in a batch of 52,000 records whose first was deleted | the disk is called stalled | answered in 0.08 s |
| a fetch past 20,000 aborted and compacted transactions | 0.4 s | 0.02 s |
| a group id of 1 MB with 1,100 offsets, deleted | a panic | the connection is closed |
| a config of 15 MB | accepted | the connection is closed |
| 20 connections that guess a password over HTTP | 185 guesses a second | 12, also from many addresses |

## Found and fixed

| attack | before | after | cause |
|---|---|---|---|
| 500 batches of 2 KiB that decompress to 63 MiB each, in a compacted topic | 35 s | 0.1 s | A turn of compaction was bounded by stored bytes, and flushes share its thread |
| four Fetch requests of 15 MB, each behind a long poll | 58 s, for a write of 500 kB | none | A frame was read, and held its memory, before its connection had room for it |
| 60,000 empty batches with `segment.bytes=1` | 14 s | 0.4 s | Each got a file and an fsync |
| 20 connections ask for a group's 4 MB of offsets, and read nothing | 3.6 s, 2.6 GB | 0.2 s, 0.6 GB | Only the answers to Fetch and cached Metadata were counted |
| 600 to 900 connections ask for the Metadata of 10,000 to 15,000 partitions | 3.3 s | 0.3 s | Requests were rationed by their own size |
| the same, naming a topic to create as well | 13 s | 0.1 s | The answers were all made in the step in which the controller replied |
| 3,200 ElectLeaders at once | 1.4 GB in each broker | 0.1 GB | Any number of requests could wait for the controller |
| changes to 720 topics with 64 kB of configs each | 2 to 3 GB in a controller | about 1 GB | Only creations waited for the brokers to keep up |
| 3,000 fetches wait for 16 MiB, behind 60,000 small batches | 2.6 s | 0.7 to 1.3 s | Each counted the batches again at every commit |

Refusing a `segment.bytes` under 1 MiB, as Kafka does, would have left `segment.ms=1`, and would have broken tests that use small segments.
Listings are rationed in the node and not in the broker, because only the time that they take tells their cost, and the broker reads no clock.
A wrong guess: that rationing would cover every listing. It cannot see work that is done later, when the controller answers.

DescribeProducers used to leave out idle producers without saying so. It now refuses. An answer of a million producers took most of a second, so the limit is 250,000.

The test of that limit once found only 150,000 of its 250,000 producers. It sent 50,000 batches in a request and did not read the answers.
On a starved machine such a request kept the only broker from its heartbeats for 2 s, so it was fenced. That request was answered with
`REQUEST_TIMED_OUT` and the next with `NOT_LEADER_OR_FOLLOWER`. We repeated it eight times with four clusters to a busy core: four runs listed
too few producers, one of them exactly 150,000, and none lacked a producer whose batch had been acknowledged.

## Found, and not fixed

- DescribeConfigs of 46 MB of configs, from 60 connections, still holds up writes for 2 to 7 s. Answers are not paged.
- Creating one topic of 45,000 partitions on three brokers held up writes for 12 s, once.
- Changing the configs of those 720 topics again and again keeps the controller from answering for seconds. Writes go on.
- Several requests of 65,000 empty batches at once held up writes for 0.6 to 1.9 s.

## Found sound

- Six minutes of requests generated from Kafka's schemas, with extreme numbers, timestamps, strings and topic configs, caused no panic,
  and nor did the restarts after them. That was without logins, so it did not reach ACLs.
- Nor did 6,000 malformed logins and greetings on the Kafka, HTTP and peer ports of a cluster with SCRAM and a node secret.
- A string of over 32,767 bytes: Java's client refuses to encode it, and librdkafka's admin client reports a transport failure at once.
- Guesses at the node secret are not limited, but it has at least 16 bytes, and a stranger gets no proof to guess from.
