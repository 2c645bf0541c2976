"""No user can fence another's producer.

An idempotent producer writes while the cluster has no logins, and goes on once they are turned on. Another user then writes under its id with a
later epoch. The producer's next batch must be stored. With CONTROL=1 the other user writes under an id of its own.
"""
from lib_known import *
import re

c = secure_cluster("truck", "mallory", brokers=1, controllers=1); c.create("t", [[1]]); c.acl("truck", 2, "t"); c.acl("mallory", 2, "t")
configs = {n["command"][-1]: open(n["command"][-1]).read() for n in c.nodes.values()}
def restart(edit):
    for i in c.nodes: c.kill(i, 15)
    for path, text in configs.items():
        with open(path, "w") as f: f.write(edit(text))
    for i in c.nodes: c.start(i)
def send(connect, pid, epoch, sequence):
    b = batch([(None, b"scan")], pid, epoch, sequence)
    def attempt():
        code = connect().produce("t", 0, b)[0]
        return code in (0, 45, 47) and [code]
    return until(attempt, 60)[0]
anybody = lambda: Conn(c.nodes[1]["kafka"])
truck, mallory = lambda: c.connect(1, user="truck"), lambda: c.connect(1, user="mallory")

pid, other = truck().init_producer()[1], mallory().init_producer()[1]
restart(lambda text: re.sub(r".*(sasl|admin_password_file) *=.*", "", text)); assert send(anybody, pid, 0, 0) == 0
restart(lambda text: text); assert send(truck, pid, 0, 1) == 0
send(mallory, other if CONTROL else pid, 32000, 0)
code = send(truck, pid, 0, 2)
verdict(code == 0, f"the producer's next batch was answered with error {code}")
