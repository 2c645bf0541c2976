# The controllers passed the lead round while a broker received its first snapshot

Status: fixed, other

Fixed. A stall, and needless elections. [The fix for a deaf broker](deaf-broker-keeps-registering.md) caused it, and its review found it. It was in no release.

**How it showed.** A partition needed a broker that had restarted, and snapshots took 8 s to reach that broker. The controllers went through four terms meanwhile.

**Cause.** The active controller's answers queue behind the snapshot, so the broker seemed deaf and was fenced. It heard the standbys, which took over for it.
A broker ignores the snapshot of an earlier term, so each takeover began the transfer again.

**Fix.** Once the active controller has answered, a registration does not count the first 15 s without another answer.

**Cost.** A broker whose link from the active controller breaks between that answer and the snapshot stays out for 15 s longer.
A snapshot that takes longer than that can still be begun again, until the controllers' pauses between takeovers have grown long enough.

**Tests.** `a_snapshot_that_takes_seconds_to_arrive_costs_no_change_of_controller` was seen to fail. `a_broker_whose_snapshot_never_arrives_gets_in_under_another_controller` guards the fix.

**Review.** Read only. The allowance changes only what a registration reports, and ends by itself, so it can delay a hand-over but cannot keep a broker out.
