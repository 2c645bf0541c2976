# A stranger without a password can stop a broker's writes

Open. A stall. The review's shell 4.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** Any number of ApiVersions requests is answered before a login, on the threads that carry replication.

**Fix.** None has been tried yet.

**Tests.** [`stranger_stops_writes_before_login`](../../testing/known-bugs/scripts/stranger_stops_writes_before_login.py) is expected to fail.
