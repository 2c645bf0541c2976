"""The copy that refused writes wait for has as much right to a core as any other work.

Two brokers of three lose their disks. The leader must send most of the rebuilt log from a thread of the usual niceness.
With CONTROL=1 every thread is given that niceness from outside.
"""
from lib_known import *

c = Cluster(settings=["storage.sort_delay=1h"])
c.create("scans", [[1, 2, 3]])
large: bytes = batch([(None, os.urandom(500_000))])
for _ in range(200):
    assert c.produce("scans", 0, large)[0] == 0
tasks: list[str] = [it for it in glob.glob(f"/proc/{c.nodes[1]['pid']}/task/*") if open(it + "/comm").read().startswith("bulk")]
usual: int = os.getpriority(os.PRIO_PROCESS, c.nodes[1]["pid"])


def thread_of(task: str) -> int:
    return int(os.path.basename(task))


def nanoseconds(task: str) -> int:
    return int(open(task + "/schedstat").read().split()[0])


for task in tasks * CONTROL:
    os.setpriority(os.PRIO_PROCESS, thread_of(task), usual)
for broker in (2, 3):
    c.kill(broker, signal.SIGTERM)
for broker in (2, 3):
    wipe(c, broker)
    c.start(broker)
assert c.cli("status", "--wait", "100s")[0] == 0
total: int = sum(map(nanoseconds, tasks))
giving_way: int = sum(nanoseconds(it) for it in tasks if os.getpriority(os.PRIO_PROCESS, thread_of(it)) > usual)
verdict(2 * giving_way < total, f"{giving_way / 1e6:.0f} of the copy's {total / 1e6:.0f} ms ran at a lower priority")
