"""Drives librdkafka, and prints what it sent and was given as lines of a history.

Requests give up early, so that faults cause retries, and deliveries never do, so that every
failed write is the cluster's fault. The careless habit is the exception.
"""

import collections
import faulthandler
import itertools
import json
import os
import random
import sys
import threading
import time
import traceback
import zlib

from confluent_kafka import (
    OFFSET_BEGINNING,
    Consumer,
    KafkaError,
    KafkaException,
    Producer,
    TopicPartition,
)

SCANS, LEDGER, LATEST, BALANCES = "scans", "ledger", "latest", "balances"
CODECS = ("none", "gzip", "snappy", "lz4", "zstd")
HABITS = sys.argv[2].split(",")
PRODUCERS, MEMBERS = 2, 2
REQUEST_TIMEOUT_S = 2
SHORT_DELIVERY = {"message.timeout.ms": 1000}

COMMON = {
    "bootstrap.servers": sys.argv[1],
    "socket.timeout.ms": REQUEST_TIMEOUT_S * 1000,
    "socket.connection.setup.timeout.ms": 1000,
    "reconnect.backoff.max.ms": 1000,
} | dict(setting.split("=", 1) for setting in sys.argv[3:])
# By default, librdkafka drops its handles of the brokers when it can reach none. That can deadlock
# a consumer, and hang `send_offsets_to_transaction`. It does both with Kafka too.
KEEPS_BROKERS = {} if "always_has_a_broker" in HABITS else {"metadata.recovery.strategy": "none"}
READING = COMMON | KEEPS_BROKERS | {"check.crcs": True, "fetch.queue.backoff.ms": 50}

stopping = threading.Event()
printing = threading.Lock()


def note(event, **fields):
    with printing:
        print(json.dumps({"at": time.monotonic_ns(), event: fields}), flush=True)


def make_producer(settings):
    codec = random.choice(CODECS) if "compresses" in HABITS else "none"
    return Producer(COMMON | settings | {"compression.type": codec})


def digest(value):
    return None if value is None else zlib.crc32(value)


def tag_of(message):
    return dict(message.headers())["tag"].decode()


def count_partitions(client, topic):
    while True:
        try:
            if count := len(client.list_topics(topic, timeout=5).topics[topic].partitions):
                return count
        except KafkaException:
            time.sleep(0.1)


def send(producer, topic, partition, tag, transaction=None):
    def delivered(error, message):
        if error is None and (message.offset() is None or message.offset() < 0):
            note("acked_as_duplicate", record=tag)
        elif error is None:
            note("acked", record=tag, offset=message.offset())
        elif "impatient" in tag and error.code() == KafkaError._MSG_TIMED_OUT:
            note("gave_up", record=tag)
        elif transaction is None:
            note("complaint", client=tag, error=str(error))

    value = random.randbytes(random.randint(1, 500))
    if "compresses" in HABITS:
        value = value[: len(value) // 2].ljust(len(value))
    key = f"account-{random.randint(0, random.randrange(300))}" if topic == BALANCES else None
    if key and random.randrange(4) == 0:
        value = None
    place = f"{topic}/{partition}"
    note("sent", record=tag, partition=place, key=key, digest=digest(value), transaction=transaction)
    producer.produce(topic, value, key, partition, headers={"tag": tag}, on_delivery=delivered)
    producer.poll(0)


def produce(name):
    settings = {"enable.idempotence": True, "message.timeout.ms": 0, "debug": "eos"}
    producer = make_producer(settings)
    partitions = count_partitions(producer, SCANS)
    for number in itertools.count():
        if stopping.wait(random.uniform(0, 0.01)):
            break
        send(producer, SCANS, random.randrange(partitions), f"{name}#{number}")
    producer.flush()


def produce_impatiently(name):
    """Gives up on a record that takes too long, and goes on with the next."""
    producer = make_producer({"enable.idempotence": True} | SHORT_DELIVERY)
    partitions = count_partitions(producer, SCANS)
    for number in itertools.count():
        if stopping.is_set():
            break
        # Each has a writer of its own, since the client may take a new epoch after any.
        send(producer, SCANS, random.randrange(partitions), f"{name}-{number}#0")
        producer.flush()


def insist(call, *arguments):
    """Repeats a call that has timed out. A new producer in its place might hide a hang."""
    while True:
        try:
            return call(*arguments, Clerk.PATIENCE_S)
        except KafkaException as error:
            if not error.args[0].retriable():
                raise
            print(call.__name__, "is repeated:", error, file=sys.stderr)
            time.sleep(0.1)


class Clerk:
    """Writes transactions, each of which also commits its own number as an offset."""

    PATIENCE_S = 10

    def __init__(self, name):
        self.id = name
        self.epochs, self.records = itertools.count(), itertools.count()
        self.producer = self.predecessor = self.writer = None
        self.group = Consumer(READING | {"group.id": name, "enable.auto.commit": False})
        topics = (LEDGER, BALANCES) if "keeps_tables" in HABITS else (LEDGER,)
        self.partitions = {topic: count_partitions(self.group, topic) for topic in topics}

    def run(self):
        self.take_over()
        for number in itertools.count(1):
            if stopping.wait(random.uniform(0, 0.1)):
                break
            self.transact(number)
        # Settles whatever the last epoch left open.
        self.take_over()

    def transact(self, number):
        transaction, outcome = f"{self.id}#{number}", "aborted"
        try:
            self.write(transaction, number)
            fate = random.randrange(20)
            if fate == 0:
                return self.haunt(transaction)
            if fate < 5:
                if "careless" not in HABITS:
                    self.producer.flush(self.PATIENCE_S)
                insist(self.producer.abort_transaction)
            else:
                outcome = "unknown"
                insist(self.producer.commit_transaction)
                outcome = "committed"
            is_in_doubt = False
        except KafkaException as error:
            print(transaction, "failed:", error, file=sys.stderr)
            is_in_doubt = not ("careless" in HABITS and self.try_to_abort())
            outcome = outcome if is_in_doubt else "aborted"
        note("transaction_ended", transaction=transaction, outcome=outcome)
        if is_in_doubt:
            self.take_over()

    def try_to_abort(self):
        try:
            insist(self.producer.abort_transaction)
            return True
        except KafkaException as error:
            print(self.id, "cannot abort:", error, file=sys.stderr)
            return False

    def write(self, transaction, number):
        self.producer.begin_transaction()
        for topic in self.partitions:
            for _ in range(random.randint(1, 5)):
                self.send(self.producer, topic, self.writer, transaction)
        bookmark = [TopicPartition(LEDGER, 0, number)]
        group = self.group.consumer_group_metadata()
        insist(self.producer.send_offsets_to_transaction, bookmark, group)

    def send(self, producer, topic, writer, transaction):
        tag = f"{writer}#{next(self.records)}"
        send(producer, topic, random.randrange(self.partitions[topic]), tag, transaction)

    def haunt(self, transaction):
        """A successor takes over in mid-transaction, and the old producer tries to carry on."""
        zombie, name = self.producer, self.writer
        note("transaction_ended", transaction=transaction, outcome="aborted")
        self.take_over()
        try:
            if random.randrange(2):
                self.send(zombie, LEDGER, name, transaction)
            zombie.commit_transaction(self.PATIENCE_S)
            note("complaint", client=name, error=f"it committed {transaction} though fenced")
        except (KafkaException, SystemError):
            pass  # The history shows whether anything got in all the same.

    def take_over(self):
        # librdkafka corrupts its heap if a fenced producer is destroyed while answers still come.
        self.predecessor = self.producer
        while not self.try_to_take_over():
            time.sleep(0.1)
        if self.writer:
            note("fenced", writer=self.writer)
        self.writer = f"{self.id}.{next(self.epochs)}"

    def try_to_take_over(self):
        settings = {"transactional.id": self.id, "transaction.timeout.ms": self.PATIENCE_S * 1000}
        if "careless" in HABITS:
            settings |= SHORT_DELIVERY
        self.producer = make_producer(settings | KEEPS_BROKERS)
        try:
            for topic in self.partitions:
                self.producer.list_topics(topic, timeout=self.PATIENCE_S)
            insist(self.producer.init_transactions)
            [found] = self.group.committed([TopicPartition(LEDGER, 0)], self.PATIENCE_S)
        except KafkaException as error:
            print(self.id, "cannot take over:", error, file=sys.stderr)
            return False
        if not found.error:
            note("resumed", owner=self.id, number=found.offset if found.offset >= 0 else None)
        return not found.error


def desert(name):
    """Leaves one transaction after another open, under ids that nobody uses again."""
    # A fenced producer must not be destroyed while answers still come.
    recent = collections.deque(maxlen=3)
    for number in itertools.count():
        id, timeout_ms = f"{name}-{number}", random.randint(1000, 3000)
        settings = {"transactional.id": id, "transaction.timeout.ms": timeout_ms}
        producer = make_producer(settings | {"socket.timeout.ms": 900})
        recent.append(producer)
        try:
            producer.list_topics(LEDGER, timeout=Clerk.PATIENCE_S)
            producer.init_transactions(Clerk.PATIENCE_S)
            producer.begin_transaction()
            send(producer, LEDGER, 0, f"{id}#0", f"{id}#1")
            producer.flush(REQUEST_TIMEOUT_S)
        except (KafkaException, SystemError) as error:
            print(id, "failed:", error, file=sys.stderr)
        note("transaction_ended", transaction=f"{id}#1", outcome="aborted")
        if stopping.wait(random.uniform(1, 4)):
            return


def read_alone(name, topic):
    note("reader", reader=name, team=name, topic=topic)
    settings = {"group.id": name, "enable.auto.commit": False, "auto.offset.reset": "error"}
    consumer = Consumer(READING | settings)
    consumer.assign([TopicPartition(topic, it, 0) for it in range(count_partitions(consumer, topic))])
    while True:
        poll(name, consumer)


def read_tables(name):
    """Reads each compacted partition from its start, over and over, and once more at the end."""
    settings = {"group.id": name, "enable.auto.commit": False, "auto.offset.reset": "error"}
    settings = READING | settings | {"enable.partition.eof": True, "fetch.wait.max.ms": 10}
    consumer, is_last = Consumer(settings), False
    counts = {topic: count_partitions(consumer, topic) for topic in (LATEST, BALANCES)}
    while not is_last:
        is_last = stopping.is_set()
        for topic, count in counts.items():
            for index in range(count):
                stopping.wait(0.1 + read_table(name, consumer, topic, index) / 1000)


def read_table(name, consumer, topic, index):
    """Returns the number of rows."""
    consumer.assign([TopicPartition(topic, index, OFFSET_BEGINNING)])
    rows = []
    while True:
        if (message := consumer.poll(0.1)) is None:
            continue
        if not message.error():
            rows.append((message.offset(), tag_of(message), digest(message.value())))
        elif message.error().code() == KafkaError._PARTITION_EOF:
            note("table", reader=name, partition=f"{topic}/{index}", end=message.offset(), rows=rows)
            consumer.unassign()
            return len(rows)
        else:
            note("complaint", client=name, error=str(message.error()))


def read_in_group(name, group):
    def assigned(_, partitions):
        for it in partitions:
            note("assigned", reader=name, partition=f"{it.topic}/{it.partition}")

    note("reader", reader=name, team=group, topic=SCANS)
    settings = {
        "group.id": group,
        "auto.offset.reset": "earliest",
        "auto.commit.interval.ms": 200,
        "partition.assignment.strategy": "cooperative-sticky",
        "session.timeout.ms": 6000,
        "heartbeat.interval.ms": 1000,
    }
    if "short_sessions" in HABITS:
        # It also bounds the wait for the answer to a JoinGroup.
        settings["max.poll.interval.ms"] = 10_000
    consumer = Consumer(READING | settings)
    consumer.subscribe([SCANS], on_assign=assigned)
    while True:
        poll(name, consumer)


def poll(name, consumer):
    message = consumer.poll(0.1)
    if message is None:
        return
    if message.error():
        note("complaint", client=name, error=str(message.error()))
        return
    note(
        "read",
        reader=name,
        partition=f"{message.topic()}/{message.partition()}",
        offset=message.offset(),
        record=tag_of(message),
        digest=digest(message.value()),
    )


def start(role, name, *arguments):
    def play():
        try:
            role(name, *arguments)
        except Exception as error:
            traceback.print_exc()
            note("complaint", client=name, error=repr(error))

    thread = threading.Thread(target=play)
    thread.start()
    return thread


def finish(name, writers):
    # If a writer is stuck, the log shows where.
    faulthandler.dump_traceback_later(60)
    for writer in writers:
        writer.join()
    note("finished", client=name)


def main():
    writers = [start(produce, f"rdkafka-{number}") for number in range(PRODUCERS)]
    writers.append(start(lambda name: Clerk(name).run(), "rdkafka-clerk"))
    if "idles" in HABITS:
        writers.append(start(desert, "rdkafka-deserter"))
    if "careless" in HABITS:
        writers.append(start(produce_impatiently, "rdkafka-impatient"))
    if "keeps_tables" in HABITS:
        writers.append(start(read_tables, "rdkafka-tabulator"))
    for topic in (SCANS, LEDGER):
        start(read_alone, f"rdkafka-reader-{topic}", topic)
    for number in range(MEMBERS):
        start(read_in_group, f"rdkafka-group-{number}", "rdkafka-group")

    sys.stdin.readline()
    stopping.set()
    # On a thread of its own, so that a stuck writer cannot keep us alive once our input closes.
    start(finish, "rdkafka", writers)
    sys.stdin.read()
    os._exit(0)


main()
