"""kafka-python, behind the command line of testing/clients/README.md."""

import logging
import os
import sys
import threading

from kafka import KafkaAdminClient, KafkaConsumer, KafkaProducer, OffsetAndMetadata, TopicPartition
from kafka.errors import NoError


def report(value, place):
    print(place.partition, place.offset, value, flush=True)


def produce(bootstrap, topic, codec, transactional_id=None):
    producer = KafkaProducer(
        bootstrap_servers=bootstrap,
        client_id=os.environ.get("CLIENT_ID"),
        compression_type=None if codec == "none" else codec,
        enable_idempotence=True,
        transactional_id=transactional_id,
    )
    if transactional_id:
        producer.init_transactions()
    sends = []
    for line in map(str.strip, sys.stdin):
        if line == "begin":
            producer.begin_transaction()
        elif line == "commit":
            producer.commit_transaction()
        elif line == "abort":
            producer.flush()
            producer.abort_transaction()
        elif line.startswith("offset "):
            offsets = {TopicPartition(topic, 0): OffsetAndMetadata(int(line.split()[1]), "", -1)}
            producer.send_offsets_to_transaction(offsets, transactional_id)
        else:
            send = producer.send(topic, key=line.encode(), value=line.encode())
            sends.append(send.add_callback(report, line))
    for send in sends:
        send.get()
    producer.close()


def consume(bootstrap, topic, group, _protocol):
    consumer = KafkaConsumer(
        topic,
        bootstrap_servers=bootstrap,
        group_id=group,
        auto_offset_reset="earliest",
        isolation_level="read_committed",
    )
    reading_input = threading.Thread(target=sys.stdin.read, daemon=True)
    reading_input.start()
    while reading_input.is_alive():
        for records in consumer.poll(timeout_ms=100).values():
            for record in records:
                report(record.value.decode(), record)
    consumer.close()


def administer(bootstrap: str) -> None:
    admin = KafkaAdminClient(bootstrap_servers=bootstrap)
    for line in map(str.strip, sys.stdin):
        carry_out(admin, line)
        print(line, flush=True)
    admin.close()


def carry_out(admin: KafkaAdminClient, line: str) -> None:
    match line.split():
        case ["create", topic]:
            admin.create_topics({topic: {"num_partitions": 1, "replication_factor": 3}})
        case ["delete", topic]:
            admin.delete_topics([topic])
        case ["set-offset", topic, group, offset]:
            offsets = {TopicPartition(topic, 0): OffsetAndMetadata(int(offset), "", -1)}
            [error] = admin.alter_group_offsets(group, offsets).values()
            assert error is NoError, f"{line}: {error}"
        case _:
            admin.list_groups()


logging.basicConfig(level=logging.WARNING)
{"produce": produce, "consume": consume, "administer": administer}[sys.argv[1]](*sys.argv[2:])
