"""Every consumer gets its share of a slow disk, although its requests time out before its turn comes (P14, P52).

A broker with little memory for records has a disk that takes 100 ms for each operation. 32 consumers read it from the start, with requests that
time out after 2 s, and each must get a record in the last 20 of 30 s. With CONTROL=1 they have librdkafka's default timeout.
"""
import os
import time

from confluent_kafka import Consumer, TopicPartition
from lib_known import CONTROL, Cluster, batch, verdict

CONSUMERS: int = 32
PARTITIONS: range = range(12)
CRAMPED: list[str] = ["broker.tail_bytes=256KiB", "storage.journal_file_bytes=1MiB", "storage.journal_file_age=2s", "storage.sort_delay=3s"]

c = Cluster(brokers=1, settings=["testing.fault_injection=true", *CRAMPED])
c.create("t", [[1]] * len(PARTITIONS), segment_ms=700)
records: bytes = batch([(None, os.urandom(500))])
for _ in range(1000):
    assert not any(it[0] for it in c.call(1, lambda k: k.produce_many("t", [(p, records) for p in PARTITIONS])))
    time.sleep(0.01)
assert c.cli("fault", "--http", c.nodes[1]["http"], "--disk", "0", "slow", "--delay-ms", "100")[0] == 0

settings: dict[str, object] = {"bootstrap.servers": c.bootstrap, "group.id": "g", "enable.auto.commit": False, "log_level": 0, "max.partition.fetch.bytes": 10_000}
consumers: list[Consumer] = [Consumer({**settings, **({} if CONTROL else {"socket.timeout.ms": 2000})}) for _ in range(CONSUMERS)]
for consumer in consumers:
    consumer.assign([TopicPartition("t", p, 0) for p in PARTITIONS])
began: float = time.time()
got: list[int] = [0] * CONSUMERS
while time.time() < began + 30:
    for n, consumer in enumerate(consumers):
        records_read: int = sum(not it.error() for it in consumer.consume(1000, 0.01))
        got[n] += records_read * (time.time() > began + 10)
verdict(all(got), f"in the last 20 s, the consumers got this many records: {got}")
