"""Kills or pauses the coordinator of several groups, and prints each one's longest wait between two commits.

On a busy topic two more groups commit in the background, and their waits are those between two records.

Usage: probe.py HAWSER CLIENTS DIR kill|pause idle|busy ROUNDS [MEGABYTES OF EARLIER COMMITS]
"""
import json, os, signal, socket, struct, subprocess, sys, threading, time

hawser, clients, folder, fault, traffic, rounds = sys.argv[1:7]
sys.path.insert(0, clients + "/python")
from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

PORT, PAUSE_SECONDS = int(os.environ.get("PORT", 23400)), 10
bootstrap = ",".join(f"127.0.0.1:{PORT + i}" for i in range(4))


def string(text):
    return struct.pack(">h", len(text)) + text.encode()


def call(broker, key, version, body, timeout=0.2):
    with socket.create_connection(("127.0.0.1", PORT + broker - 1), timeout) as link:
        request = struct.pack(">hhi", key, version, 0) + string("bare") + body
        link.sendall(struct.pack(">i", len(request)) + request)
        answer = link.makefile("rb")
        return answer.read(struct.unpack(">i", answer.read(4))[0])[4:]


def coordinator(group):
    error, node = struct.unpack(">hi", call(4, 10, 0, string(group), 3)[:6])
    return None if error else node


def commit(group, topic, partitions, timeout=0.2):
    offsets = b"".join(struct.pack(">iqh", index, 0, 0) for index in range(partitions))
    body = string(group) + struct.pack(">ihqi", -1, 0, -1, 1) + string(topic) + struct.pack(">i", partitions) + offsets
    node = coordinator(group)
    return node and call(node, 8, 2, body, timeout)[-2:] == b"\0\0"


def bare(group, times):
    """Never backs off, and gives up on a broker after 200 ms. So it shows what the cluster takes."""
    while True:
        try:
            if commit(group, "scans", 1):
                times.append(time.time())
        except (OSError, struct.error):
            pass
        time.sleep(0.01)


def rdkafka(group, protocol, times):
    reads = protocol == "reads"
    consumer = Consumer({"bootstrap.servers": bootstrap, "group.id": group, "group.protocol": "classic" if reads else protocol, "enable.auto.commit": reads, "log_level": 0})
    consumer.subscribe(["scans"])
    while True:
        if consumer.consume(1000, 0.02) and reads:
            times.append(time.time())
        try:
            if consumer.assignment() and not reads:
                consumer.commit(offsets=[TopicPartition("scans", 0, 0)], asynchronous=False)
                times.append(time.time())
        except KafkaException:
            pass


def produce():
    producer = Producer({"bootstrap.servers": bootstrap, "log_level": 0})
    while True:
        producer.produce("scans", "parcel")
        producer.poll(0)
        time.sleep(0.01)


def java(group, protocol, times):
    source = os.path.dirname(os.path.abspath(__file__)) + "/Member.java"
    errors = open(f"{folder}/java-{protocol}.log", "w")
    child = subprocess.Popen(["java", "-Xmx256m", "-Dorg.slf4j.simpleLogger.showDateTime=true", "-Dorg.slf4j.simpleLogger.dateTimeFormat=HH:mm:ss.SSS", "-cp", clients + "/java/*", source, bootstrap, group, protocol], stdout=subprocess.PIPE, stderr=errors)
    children.append(child)
    for line in child.stdout:
        times.append(float(line))


def groups_in_partition(wanted):
    for number in range(10**6):
        hashed = 0
        for letter in f"g{number}":
            hashed = (hashed * 31 + ord(letter)) % 2**32
        if hashed % 16 == wanted:
            yield f"g{number}"


def settle():
    subprocess.run([hawser, "status", "--wait", "60s", "--bootstrap", f"127.0.0.1:{PORT + 3}"], stdout=subprocess.DEVNULL)
    since = time.time()
    while not all(times and times[-1] > since for times in seen.values()):
        time.sleep(0.1)
    time.sleep(2)


# Broker 4 alone holds the topic, and is never touched. So only the coordinator's loss is felt.
subprocess.run([hawser, "cluster", "up", "--detach", "--dir", folder, "--brokers", "4", "--base-port", str(PORT)], stdout=subprocess.DEVNULL, check=True)
nodes, children = {node["id"]: node for node in json.load(open(folder + "/cluster.json"))["nodes"]}, []
try:
    admin = AdminClient({"bootstrap.servers": bootstrap, "log_level": 0})
    topics = [NewTopic("scans", 1, replica_assignment=[[4]]), NewTopic("wide", 500, replica_assignment=[[4]] * 500)]
    topics.append(NewTopic("__consumer_offsets", 16, replica_assignment=[[1, 2, 3]] * 16, config={"cleanup.policy": "compact", "segment.bytes": "8388608"}))
    [done.result() for done in admin.create_topics(topics).values()]
    names = groups_in_partition(0)
    seen = {name: [] for name in ["bare", "java-classic", "java-consumer", "rdkafka-classic", "rdkafka-consumer"]}
    if traffic == "busy":
        seen |= {"java-reads": [], "rdkafka-reads": []}
        threading.Thread(target=produce, daemon=True).start()
    for name, times in seen.items():
        client, *protocol = name.split("-")
        threading.Thread(target=globals()[client], args=(next(names), *protocol, times), daemon=True).start()
    settle()
    # Each group keeps 500 offsets, about 30 kB, which compaction cannot remove.
    for _ in range(int(sys.argv[7]) * 33 if sys.argv[7:] else 0):
        assert commit(next(names), "wide", 500, 10)
    print(*sys.argv[4:], "|", *seen, flush=True)
    for _ in range(int(rounds)):
        settle()
        node, began = nodes[coordinator(next(names))], time.time()
        os.kill(node["pid"], signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
        while time.time() < began + PAUSE_SECONDS and not all(times[-1] > began + 1 for times in seen.values()):
            time.sleep(0.1)
        ended = time.time()
        waits = []
        for times in seen.values():
            window = [began] + [it for it in times if it > began]
            stuck = window[-1] < began + 1
            waits.append(f">{ended - window[-1]:.0f}" if stuck else f"{max(b - a for a, b in zip(window, window[1:])):.2f}")
        print(time.strftime("%H:%M:%S", time.gmtime(began)) + f"{began % 1:.3f}"[1:], *waits, flush=True)
        if fault == "kill":
            children.append(subprocess.Popen(node["command"], stdout=subprocess.DEVNULL, stderr=open(node["log"], "a")))
            node["pid"] = children[-1].pid
        else:
            os.kill(node["pid"], signal.SIGCONT)
        # librdkafka forgets its reconnect back-off after 10 s.
        time.sleep(12)
finally:
    [child.kill() for child in children]
    subprocess.run([hawser, "cluster", "down", "--dir", folder], stdout=subprocess.DEVNULL)
    sys.stdout.flush()
    sys.excepthook(*sys.exc_info()) if sys.exc_info()[0] else None
    os._exit(0)
