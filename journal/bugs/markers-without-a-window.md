# Many wide transactions that time out together exhaust the brokers

Open. A crash. The review's coordinators 6.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** All their markers are sent at once, and again every 200 ms.

**Fix.** None has been tried yet.

**Tests.** [`expiring_transactions_exhaust_memory`](../../testing/known-bugs/scripts/expiring_transactions_exhaust_memory.py) is expected to fail.
