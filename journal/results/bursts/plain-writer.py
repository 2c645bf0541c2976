"""Writes 333 MB/s to 24 files for a minute. Prints the slowest write and fsync, and the MB/s, of each 3 s."""

import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

FILES, SECONDS, SPELL = 24, 60, 3
BLOCK = os.urandom(224 << 10)
BLOCKS_IN_FILE, PERIOD = 3380, 0.0165


def write(start: float) -> list[tuple[float, float]]:
    """Returns when each write began, and how long it took."""
    writes: list[tuple[float, float]] = []
    with tempfile.TemporaryFile() as file:
        os.posix_fallocate(file.fileno(), 0, 740 << 20)
        while time.time() - start < SECONDS:
            time.sleep(max(0, start + len(writes) * PERIOD - time.time()))
            began = time.time()
            os.pwrite(file.fileno(), BLOCK, len(writes) % BLOCKS_IN_FILE * len(BLOCK))
            os.fdatasync(file.fileno())
            writes.append((began - start, time.time() - began))
    return writes


with ThreadPoolExecutor(FILES) as pool:
    everything = [it for own in pool.map(write, [time.time()] * FILES) for it in own]
for second in range(0, SECONDS, SPELL):
    times = [took for began, took in everything if second <= began < second + SPELL]
    print(f"{second}: {max(times, default=0) * 1e3:.0f} ms, {len(times) * len(BLOCK) / SPELL / 1e6:.0f} MB/s")
