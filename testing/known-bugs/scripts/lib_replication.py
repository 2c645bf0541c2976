"""Helpers for the reproductions about replication and fetching."""
from lib import *

def controllers(c): return [i for i, n in c.nodes.items() if "controller" in n["roles"]]

def resident_mb(c, i):
    try: return next(int(l.split()[1]) for l in open(f"/proc/{c.nodes[i]['pid']}/status") if l.startswith("VmRSS")) // 1024
    except (OSError, StopIteration): return 0

