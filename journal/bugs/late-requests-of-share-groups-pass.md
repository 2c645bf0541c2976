# A share group's late reset skipped jobs, and a late fetch freed held ones

Status: fixed, lost data

Found by a tester who recorded clients under faults. It took only a cut of a few seconds.

**Cause.** The guard's default was to take a request, and nobody had named those of share groups in it.

**Fix.** The match names every request. A reset or a deletion of offsets is probed. A fetch that opens a session, or a heartbeat, is refused if its member has sent one on a newer connection. So is any request of the session on the connection that the member has left.

**Tests.** `shares/late.rs`.
