"""aiokafka's transactional producer and its consumer, behind the command line of testing/clients/README.md."""

import asyncio
import os
import sys

from aiokafka import AIOKafkaConsumer, AIOKafkaProducer, TopicPartition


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


asyncio.run({"produce": produce, "consume": consume}[sys.argv[1]](*sys.argv[2:]))
