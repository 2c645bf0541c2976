# Removing a dead broker after a blackout could hang librdkafka's transactions

Status: fixed, other

Fixed. A stall of a stock client. Nothing was lost. The check of the promises found it (P1, P14).

**How it showed.** All nodes were killed, and one broker of four stayed dead. The operator ran the `hawser remove-broker` that the status gave.
Of the three producers of librdkafka 2.16 whose group it had coordinated, two stayed in `send_offsets_to_transaction` for the 45 s that the run waited, past that call's own timeout. That was so in each of three runs, with the removal 2, 6 and 20 s after the restart.
None hung if the broker came back instead, or if it was removed without a blackout.

**Cause.** A broker that is down [stays listed for librdkafka](dead-broker-leaves-metadata-at-once.md), but did so only while it was registered. After a blackout the group has no new coordinator until the removal, so the client still remembers the old one.
Its debug log shows that it destroys its handle of that broker, and then waits for that handle to connect.

**Fix.** A removed broker stays listed for the rest of its 15 minutes, unless a live one takes its id or its address.

**Cost.** That of [listing a dead broker](dead-broker-leaves-metadata-at-once.md), which a removal no longer ends. A broker that starts after the removal does not know the removed one, and cannot list it.

**Tests.** `librdkafka_is_told_of_a_coordinator_that_was_removed_after_a_blackout` fails without the fix. The three runs that showed the hang now pass.

**Review.** By reading only. An entry ends for good when a live broker takes its id or its address, and the cache of responses is keyed by the listed addresses. No fault was found.
A broker that learns of the fencing and the removal in one update never saw the removed one down, and does not list it.
