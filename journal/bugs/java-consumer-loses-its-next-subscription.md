# Java's new consumer loses its next subscription if it is fenced while leaving

Status: not fixed

A fault of the client, 4.4.0. Seen once, in torture's seed 36604 with tiering, while all disks were sluggish and a broker was paused.

**How it showed.** A reader with `group.protocol=consumer` called `unsubscribe`, `subscribe` and `poll`, which threw "Consumer is not subscribed to any topics".

**Cause.** By its log, a heartbeat in flight was answered `UNKNOWN_MEMBER_ID` during the leave. So `unsubscribe` returned before the revocation's callback had run.
The next `poll` ran it, and the rest of the leave then cleared the new subscription. Kafka was not tried.

**In torture,** the reader subscribes again on that error alone. It must still read every record, in order and in time. No test forces the race.
