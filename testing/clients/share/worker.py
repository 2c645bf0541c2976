"""A member of a share group, with confluent-kafka (librdkafka). See testing/clients/README.md."""

import sys
import threading

from confluent_kafka import AcknowledgeType, Message, ShareConsumer


def judge(message: Message) -> AcknowledgeType:
    value, count = (message.value() or b"").decode(), message.delivery_count()
    print(message.partition(), message.offset(), count, value, flush=True)
    if value.startswith("bad"):
        return AcknowledgeType.REJECT
    fails = value.startswith("poison") or (value.startswith("flaky") and count == 1)
    return AcknowledgeType.RELEASE if fails else AcknowledgeType.ACCEPT


def work(bootstrap: str, topic: str, group: str) -> None:
    config = {"bootstrap.servers": bootstrap, "group.id": group, "share.acknowledgement.mode": "explicit"}
    reading_input = threading.Thread(target=sys.stdin.read, daemon=True)
    reading_input.start()
    with ShareConsumer(config) as consumer:
        consumer.subscribe([topic])
        while reading_input.is_alive():
            for message in consumer.poll(0.1):
                consumer.acknowledge(message, judge(message))


work(*sys.argv[1:])
