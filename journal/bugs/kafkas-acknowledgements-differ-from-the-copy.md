# Records from Kafka were not in the copy as they had been acknowledged

Status: not fixed

No bug of Hawser's. Two checkers saw it under faults, without keeping Kafka's logs. Both were repeated with Kafka 4.4 and librdkafka 2.17.0, with Kafka's logs, the producers' debug logs, and a reader at Kafka.

**Acknowledged records were "at no offset".** That checker knew a record by its key, value and timestamp. Kafka answers a retry with the batch's greatest timestamp as its append time, and librdkafka reports that for each of the batch's records.
In three runs 23 of 197,504 acknowledgements differed from Kafka's log, each only in its timestamp or that one's type. The copy equalled Kafka's log in all.

    acknowledged  offset 338, LogAppendTime ...141349      Kafka and the copy  offset 338, CreateTime ...141233
    acknowledged  offset 341, LogAppendTime ...141349      Kafka and the copy  offset 341, CreateTime ...141349

That script still judges its compacted topic by those timestamps, and so failed once more, on one record. That run's logs were not kept. [With the timestamps that were sent](../results/retried-timestamps.patch), its seed held.
No mirror can make the unchanged script hold always. Of one record it demands Kafka's timestamp if Kafka still has the record at the end, and the acknowledged one if that has been compacted away. The latter is only in Kafka's answer to the producer.
It fails only if such a retry hits the compacted topic and no other, and it held unchanged on `f992b136` with seed 632131062.

**A record was read at a lower offset than it was acknowledged at.** In one of four runs of that checker's load, Kafka itself served a record at 3437 and at 3446. It was acknowledged at 3446.

| seconds | event |
|---|---|
| 1.544 | The idempotent producer sends it to broker 2, which is being stopped, with sequence 810 of epoch 0 |
| 1.723 | The answer is NOT_LEADER_OR_FOLLOWER, which librdkafka takes for "not persisted". Yet it is at 3437 |
| 1.927 | A retry at broker 3 gets that error too |
| 2.429 | Another partition's batch gets OUT_OF_ORDER_SEQUENCE_NUMBER, since the one before it had been refused |
| 3.816 | So librdkafka raises its epoch, for all partitions, and sends the record with sequence 0 of epoch 1. Kafka stores it again |

A copy has both, as its source does. The first sighting, of 1384 and 1424, has the same shape, but its logs are gone.
