# The chart often puts two controllers in one zone

Status: open

Found by a tester, with Kubernetes' own scheduler: in 27 of 48 installs of four nodes on four machines in three zones. That zone's loss stops every write, and the status does not warn.

**Cause.** Each StatefulSet is spread by itself, and only by preference, so a plain broker can take a zone's only machine first. No cure was tried, and no test is written.
