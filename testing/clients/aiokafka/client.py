"""aiokafka's transactional producer, behind the command line of testing/clients/README.md."""

import asyncio
import os
import sys

from aiokafka import AIOKafkaProducer, TopicPartition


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


asyncio.run({"produce": produce}[sys.argv[1]](*sys.argv[2:]))
