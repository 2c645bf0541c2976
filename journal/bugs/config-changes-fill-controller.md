# Repeated changes of large configs grow a controller by gigabytes

Open. A crash. The review's controller 6.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** The recent changes are bounded in number, and not in bytes.

**Fix.** None has been tried yet.

**Tests.** [`config_changes_exhaust_controller_memory`](../../testing/known-bugs/scripts/config_changes_exhaust_controller_memory.py) is expected to fail.
