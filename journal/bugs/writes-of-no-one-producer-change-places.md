# Writes that belong to no one producer can change places

Status: not fixed

No bug, since no order is promised there. Two cases that were found by reading.

**A write without idempotence whose connection has closed** keeps its place in the admission queue, and may be appended after writes from a new connection. It was never acknowledged, so its client knows only that it may be written.
The network can delay it in just the same way, and nothing in it says which client sent it. Dropping such writes would lose those of a client with `acks=0` that writes and exits. Idempotence keeps the order.

**A plain write passes a transactional write on the same connection**, while that waits for its coordinator. They are always of two producers, because a producer with a transactional id writes only in transactions.
No stock client puts two such producers on one connection. Each producer's own writes keep their order.

Both are listed among [the limits](../../docs/internals/edge-cases.md#producers).

**Review.** Read only, and agreed. Neither case reorders two acknowledged writes of one producer, and no other kind of request overlaps a write on its connection but Fetch and ApiVersions.
