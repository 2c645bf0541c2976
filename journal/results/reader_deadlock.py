"""Counts librdkafka consumers that never read again after a change of leader and then a blackout.

Arguments: BOOTSTRAP ROUNDS [SETTING=VALUE...]. Run it as root, in a network namespace that has three
brokers on loopback, with confluent-kafka and testing/known-bugs/scripts on PYTHONPATH.
"""

import multiprocessing
import os
import subprocess
import sys
import time
import uuid

from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic
from lib import Conn, until

BOOTSTRAP, ROUNDS = {"bootstrap.servers": sys.argv[1], "log_level": 0}, int(sys.argv[2])
SETTINGS = BOOTSTRAP | dict(it.split("=", 1) for it in sys.argv[3:])
TOPIC, PARTITIONS, READERS, GID = str(uuid.uuid4()), 12, 24, 7000

created, counts = multiprocessing.Event(), multiprocessing.Array("i", READERS)


def read(reader: int) -> None:
    created.wait()
    os.setgid(GID)
    own = {"group.id": str(uuid.uuid4()), "enable.auto.commit": False}
    consumer = Consumer(SETTINGS | own | {"reconnect.backoff.max.ms": 1000})
    consumer.assign([TopicPartition(TOPIC, index, 0) for index in range(PARTITIONS)])
    while True:
        message = consumer.poll(0.1)
        counts[reader] += message is not None and not message.error()


def reject(*ports: int) -> None:
    rules = "".join(f"meta skgid {GID} tcp dport {port} reject with tcp reset;" for port in ports)
    chain = f"chain out {{ type filter hook output priority 0; {rules} }};"
    subprocess.run(["nft", f"table inet cut; delete table inet cut; table inet cut {{ {chain} }}"], check=True)


def main() -> None:
    for reader in range(READERS):
        multiprocessing.Process(target=read, args=(reader,), daemon=True).start()
    admin, producer = AdminClient(BOOTSTRAP), Producer(BOOTSTRAP | {"enable.idempotence": True})
    ports = {it.id: it.port for it in admin.list_topics(timeout=30).brokers.values()}
    *leaders, follower = sorted(ports)
    topic = NewTopic(TOPIC, PARTITIONS, replica_assignment=[[leaders[0], follower]] * PARTITIONS)
    admin.create_topics([topic])[TOPIC].result()
    time.sleep(2)
    created.set()
    stuck = 0
    for turn in range(ROUNDS + 1):
        if turn:
            leader = leaders[turn % 2]
            reject(ports[leader])
            targets = dict.fromkeys(range(PARTITIONS), [leader, follower])
            Conn(f"127.0.0.1:{ports[follower]}").reassign(TOPIC, targets)
            while any(it.leader != leader for it in admin.list_topics(TOPIC).topics[TOPIC].partitions.values()):
                time.sleep(0.05)
            time.sleep(1)
            reject(*ports.values())
            time.sleep(2)
            reject()
        for index in range(PARTITIONS):
            producer.produce(TOPIC, "x", partition=index)
        producer.flush()
        written = PARTITIONS * (turn + 1)
        until(lambda: sum(count < written for count in counts) <= stuck, 20)
        stuck = sum(count < written for count in counts)
        print(f"{stuck} of {READERS} consumers are stuck after {turn} blackouts", flush=True)


main()
