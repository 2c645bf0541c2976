# Writes stalled for about 300 ms when a returned broker took its leaderships back

Status: fixed, other

Fixed. Nothing was lost.

**Cause.** The three replicas hear of an election at different moments, and each order cost a producer a backoff of 100 ms, or several:

| the first to hear | what happened | now |
|---|---|---|
| the successor | It dropped what the former leader appended meanwhile. That was answered as in doubt, which names no leader | It follows until the former leader asks to follow it. That request comes behind the last batch |
| the third replica | It told the former leader that it was deposed, which then refused writes and could name no leader | The refusal waits for the metadata |
| the former leader | It named the successor, which sent the producer back | The refusal waits until the successor has accepted it as a follower |

No wait exceeds 100 ms. A new leader also sends its first high watermark at once, and not at the next tick.

**What failed.** We first had the successor announce that every holder had adopted its epoch, so that a dropped batch could be refused with NOT_LEADER_OR_FOLLOWER. The simulator's check of honest answers failed it, rightly:
an unclean election could still bring that batch back. Naming the leader beside REQUEST_TIMED_OUT would help our generator, but the protocol gives that field no meaning there.

A move that drops the leader's own replica, and a broker that stops, were [fixed later](planned-change-of-leader-doubles-records.md).

**Tests.** The stories in `hand_overs.rs`.
