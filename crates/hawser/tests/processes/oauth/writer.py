"""Writes NAME-0, NAME-1, ... to the topic `scans`. Arguments: NAME, and librdkafka's settings as KEY=VALUE.

It answers each line on its input with the writes acknowledged, the writes failed, and the logins renewed on an
open connection. After `stop` it first waits for every answer.
"""
import itertools, logging, select, sys
from confluent_kafka import Producer

counts, renewing = [0, 0, 0], set()


class States(logging.Handler):
    def emit(self, record):
        broker, _, change = record.getMessage().partition("changed state")
        if change.endswith("-> REAUTH"):
            renewing.add(broker)
        elif change.endswith(("-> UP", "-> DOWN")) and broker in renewing:
            renewing.remove(broker)
            counts[2] += change.endswith("UP")


def note(error, _):
    counts[bool(error)] += 1
    if error:
        print(error, file=sys.stderr)


name, *settings = sys.argv[1:]
log = logging.Logger("states")
log.addHandler(States())
settings = dict(it.split("=", 1) for it in settings)
producer = Producer({**settings, "enable.idempotence": True, "debug": "broker", "logger": log})
for number in itertools.count():
    producer.produce("scans", f"{name}-{number}", str(number), on_delivery=note)
    producer.poll(0)
    if select.select([sys.stdin], [], [], 0.003)[0]:
        stops = input() == "stop"
        while stops and counts[0] + counts[1] <= number:
            producer.poll(0.1)
        print(counts, flush=True)
        if stops:
            break
