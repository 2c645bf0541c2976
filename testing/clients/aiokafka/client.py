"""aiokafka's transactional producer, consumer and admin client, behind the command line of testing/clients/README.md."""

import asyncio
import os
import sys

from aiokafka import AIOKafkaConsumer, AIOKafkaProducer, TopicPartition
from aiokafka.admin import AIOKafkaAdminClient, NewTopic
from aiokafka.admin.config_resource import ConfigResource, ConfigResourceType


async def produce(bootstrap: str, topic: str, codec: str, transactional_id: str) -> None:
    producer = AIOKafkaProducer(
        bootstrap_servers=bootstrap,
        client_id=os.environ.get("CLIENT_ID"),
        compression_type=None if codec == "none" else codec,
        transactional_id=transactional_id,
    )
    async with producer:
        sends: dict[str, asyncio.Future] = {}
        while line := (await asyncio.to_thread(sys.stdin.readline)).strip():
            if line == "begin":
                await producer.begin_transaction()
            elif line in ("commit", "abort"):
                await (producer.commit_transaction() if line == "commit" else producer.abort_transaction())
                for value, send in sends.items():
                    place = await send
                    print(place.partition, place.offset, value, flush=True)
                sends.clear()
            elif line.startswith("offset "):
                offsets = {TopicPartition(topic, 0): int(line.split()[1])}
                await producer.send_offsets_to_transaction(offsets, transactional_id)
            else:
                sends[line] = await producer.send(topic, key=line.encode(), value=line.encode())


async def consume(bootstrap: str, topic: str, group: str, _protocol: str) -> None:
    consumer = AIOKafkaConsumer(
        topic, bootstrap_servers=bootstrap, group_id=group, auto_offset_reset="earliest", isolation_level="read_committed"
    )
    reading_input = asyncio.create_task(asyncio.to_thread(sys.stdin.read))
    async with consumer:
        while not reading_input.done():
            for records in (await consumer.getmany(timeout_ms=100)).values():
                for record in records:
                    print(record.partition, record.offset, record.value.decode(), flush=True)


async def administer(bootstrap: str) -> None:
    admin = AIOKafkaAdminClient(bootstrap_servers=bootstrap)
    await admin.start()
    committers: dict[str, AIOKafkaConsumer] = {}

    async def carry_out(line: str) -> None:
        errors = []
        match line.split():
            case ["create", topic]:
                errors = (await admin.create_topics([NewTopic(topic, 1, 3)])).topic_errors
            case ["delete", topic]:
                errors = (await admin.delete_topics([topic])).topic_error_codes
            case ["set-offset", topic, group, offset]:
                # Its admin client cannot set an offset.
                if group not in committers:
                    committers[group] = AIOKafkaConsumer(bootstrap_servers=bootstrap, group_id=group, enable_auto_commit=False)
                    await committers[group].start()
                    committers[group].assign([TopicPartition(topic, 0)])
                await committers[group].commit({TopicPartition(topic, 0): int(offset)})
            case ["retain", topic, millis]:
                [answer] = await admin.alter_configs([ConfigResource(ConfigResourceType.TOPIC, topic, {"retention.ms": millis})])
                errors = [(name, code) for code, _, _, name in answer.resources]
            case _:
                await admin.list_consumer_groups()
        assert not any(error[1] for error in errors), f"{line}: {errors}"

    while line := (await asyncio.to_thread(sys.stdin.readline)).strip():
        await carry_out(line)
        print(line, flush=True)
    for committer in committers.values():
        await committer.stop()
    await admin.close()


asyncio.run({"produce": produce, "consume": consume, "administer": administer}[sys.argv[1]](*sys.argv[2:]))
