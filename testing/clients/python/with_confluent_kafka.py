"""confluent-kafka (librdkafka), behind the command line of testing/clients/README.md."""

import os
import sys
import threading
from collections import defaultdict

from confluent_kafka import Consumer, ConsumerGroupTopicPartitions, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

# For each partition, the values that have been delivered and not yet printed.
unprinted = defaultdict(list)


def report(error, message):
    """librdkafka takes a batch's success to acknowledge the failed batches before it too, and gives
    those no offsets. They must lie right before that batch."""
    if error:
        raise KafkaException(error)
    partition, last = message.partition(), message.offset()
    unprinted[partition].append(message.value().decode())
    if last is not None:
        values = unprinted.pop(partition)
        for offset, value in enumerate(values, last + 1 - len(values)):
            print(partition, offset, value, flush=True)


def produce(bootstrap, topic, codec, transactional_id=None):
    config = {"bootstrap.servers": bootstrap, "compression.type": codec, "enable.idempotence": True}
    if transactional_id:
        config["transactional.id"] = transactional_id
    if "CLIENT_ID" in os.environ:
        config["client.id"] = os.environ["CLIENT_ID"]
    producer = Producer(config)
    if transactional_id:
        producer.init_transactions()
        group = Consumer({"group.id": transactional_id, "log_level": 4}).consumer_group_metadata()
    for line in map(str.strip, sys.stdin):
        if line == "begin":
            producer.begin_transaction()
        elif line == "commit":
            producer.commit_transaction()
        elif line == "flush":
            producer.flush()
        elif line == "abort":
            producer.flush()
            producer.abort_transaction()
        elif line == "abort-at-once":
            producer.abort_transaction()
        elif line.startswith("unreported "):
            producer.produce(topic, key=line, value=line.split()[1])
        elif line.startswith("offset "):
            producer.send_offsets_to_transaction([TopicPartition(topic, 0, int(line.split()[1]))], group)
        else:
            producer.produce(topic, key=line, value=line, on_delivery=report)
            producer.poll(0)
    producer.flush()
    assert not unprinted, f"acknowledged without an offset, and by no later batch: {unprinted}"


def consume(bootstrap, topic, group, protocol):
    config = {"bootstrap.servers": bootstrap, "group.id": group, "auto.offset.reset": "earliest"}
    if protocol == "cooperative":
        config["partition.assignment.strategy"] = "cooperative-sticky"
    elif protocol == "consumer":
        config["group.protocol"] = "consumer"
    consumer = Consumer(config)
    consumer.subscribe([topic])
    reading_input = threading.Thread(target=sys.stdin.read, daemon=True)
    reading_input.start()
    while reading_input.is_alive():
        if (message := consumer.poll(0.1)) is not None:
            report(message.error(), message)
    consumer.close()


def administer(bootstrap: str) -> None:
    admin = AdminClient({"bootstrap.servers": bootstrap})
    readers: dict[str, Consumer] = {}
    for line in map(str.strip, sys.stdin):
        if line.startswith("commit "):
            _, topic, group, offset = line.split()
            if group not in readers:
                readers[group] = Consumer({"bootstrap.servers": bootstrap, "group.id": group})
            readers[group].commit(offsets=[TopicPartition(topic, 0, int(offset))], asynchronous=False)
        else:
            carry_out(admin, line)
        print(line, flush=True)


def carry_out(admin: AdminClient, line: str) -> None:
    match line.split():
        case ["create", topic]:
            admin.create_topics([NewTopic(topic, 1, 3)])[topic].result()
        case ["delete", topic]:
            admin.delete_topics([topic])[topic].result()
        case ["set-offset", topic, group, offset]:
            offsets = ConsumerGroupTopicPartitions(group, [TopicPartition(topic, 0, int(offset))])
            [result] = admin.alter_consumer_group_offsets([offsets])[group].result().topic_partitions
            assert not result.error, f"{line}: {result.error}"
        case _:
            admin.list_consumer_groups().result()
            admin.list_topics()


{"produce": produce, "consume": consume, "administer": administer}[sys.argv[1]](*sys.argv[2:])
