# Of five controllers, a wait of 0.8 s stands in for a proof

Open. A lost decision of the controllers. The review's R3, which was only read.

**How it showed.** It has not been reproduced. One of five controllers restarts with an old disk while another is unreachable, and that other still counts a vote or an acknowledgement which the first has forgotten.

**Cause.** The restarted one hears three others and waits 0.8 s, by when the missing one should have stepped down.

**Fix.** None yet. A proof needs the three to refuse the missing one's term before they report. What limits the harm now: a decision that is lost in this way, and that
any broker has seen, halts the controllers and is [salvaged from that broker](../metadata-on-every-disk.md).

**Cost.** None.

**Tests.** None.
