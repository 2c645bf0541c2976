# What stock clients and real Kafka showed

Date: 2027-01-04. Status: a record of what was found.

The tests in `testing/clients` were first run against Kafka 4.4.0, before Hawser could serve them. That
separated the faults of tests and clients from ours.

## In Hawser

- **Followers refused DescribeProducers**, so `kafka-transactions find-hanging --broker-id` failed: it
  asks every copy. They answer now.
- **DeleteTopics deleted a topic that was named twice.** Kafka refuses that request, and now we do.
- **A timestamp far in the future would have held up retention.** The comparison showed that Kafka
  refuses such records, and reading our retention showed why it matters. Retention now believes a
  timestamp only up to an hour past the broker's clock.
- **librdkafka quietly sent LZ4 uncompressed** until FindCoordinator was served. Only the check of what
  is really stored showed it.

## Not in Hawser

- kafka-python 3.0.12 drops a transactional request when its coordinator refuses a connection, and hangs.
  It did so with both brokers, so its test kills another broker.
- franz-go's `Test848RegexBrokerResolves` failed with both: it counts `__consumer_offsets` as one of its topics.
- On two busy cores sarama gave up during a blackout. It fails a batch once `Metadata.Retry.Max` lookups
  (three) find no leader, whatever `Producer.Retry.Max` says. In a blackout of 4 s it stopped after 141
  of 600 records; with that setting raised it stored all 600, once each.
- Our first scripts used timestamps from 2023, and Kafka's retention deleted the records in mid-script.

## What found nothing

Mutating the scripts' requests and sending those that still decode to a live broker: 1.5 million of
them, over every version, brought no panic and no answer that could not be encoded. CI sends 50,000.

## Older sarama never committed an offset

sarama 1.38.1, with its default settings, read every record and committed none, without a word. It sends
OffsetCommit 1 whatever the broker advertises. Kafka 4 dropped that version, and so had we. It is now rewritten
as version 2 on the way in. The current releases of all seven clients already committed with their defaults.
