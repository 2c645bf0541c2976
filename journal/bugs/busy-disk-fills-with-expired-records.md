# A saturated disk fills with expired records

Open. A stop. The review's devices 5 and R11.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** Only sorting frees journal files that topics of different retention share. It gets 16 MB/s however little space is left, and nothing slows the producers.

**Fix.** None has been tried yet.

**Tests.** [`busy_disk_fills_with_expired_records`](../../testing/known-bugs/scripts/busy_disk_fills_with_expired_records.py) is expected to fail.
