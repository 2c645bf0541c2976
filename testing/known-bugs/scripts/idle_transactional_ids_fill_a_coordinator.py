"""Flink's exactly-once sink takes a new transactional id for each checkpoint, and must be able to run for ever.

The coordinators' memory is scaled down, so that 1,000 ids stand for days. CONTROL=1 leaves the default.
"""
from lib_coordinators import *

POLICY_VIOLATION: int = 44
c = Cluster(settings=[] if CONTROL else ["broker.coordinator.memory_bytes=8192"])


def begin(name: str) -> int:
    return at_coordinator(c, name, 1, lambda connection: connection.init_producer(name))[0]


codes = [begin(f"sink-{checkpoint}") for checkpoint in range(1000)]
assert set(codes) <= {0, POLICY_VIOLATION}, set(codes)
verdict(not any(codes), f"{codes.count(POLICY_VIOLATION)} of 1,000 new ids were refused for good")
