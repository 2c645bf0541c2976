"""A controller whose disk hangs for good starts again on a new one, without a restart (docs/runbooks/disk.md).

With CONTROL=1 the disk does not hang.
"""
import urllib.error
import urllib.request

from lib_known import *

c = Cluster(settings=["testing.fault_injection=true"])
victim: int = next(i for i in c.nodes if i not in c.brokers)
path: str = disk(c, victim)
if not CONTROL:
    assert c.cli("fault", "--http", c.nodes[victim]["http"], "hang")[0] == 0
c.create("before", [[1, 2, 3]])
os.rename(path, path + ".old")
os.mkdir(path)
request = urllib.request.Request(f"http://{c.nodes[victim]['http']}/disks", json.dumps({"path": path}).encode(), {"Content-Type": "application/json"})
try:
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60)
except urllib.error.HTTPError as refusal:
    verdict(False, f"the new disk was refused: {refusal.read()}")
has_store: bool = bool(until(lambda: os.listdir(path), 60))
is_healthy: bool = has_store and c.cli("status", "--wait", "100s")[0] == 0
verdict(is_healthy, f"the controller has a new store: {has_store}; healthy: {is_healthy}")
