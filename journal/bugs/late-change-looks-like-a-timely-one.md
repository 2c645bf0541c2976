# A late admin request passes if its connection stays open, and no cut is noticed

Status: open

Open. What [the fix for cuts](timed-out-change-arrives-on-an-open-connection.md) has left. Found by reading.

**How it shows.** A request is held up, its client gives it up, and another changes the same thing. Then it arrives, and takes effect. The same holds for a commit that is [only probed](../abandoned-requests.md#the-rule). It takes one of these:

- a proxy that holds the request, and keeps the broker's connection open;
- a client that keeps its connection, and has been set to time out within a cut of under 11 s;
- such a client's first admin request on a connection that has only produced, at a broker with over 1,000 connections.

**Why no fix takes only the timely one.** The broker sees the same packets, at the same times, as when a long-lived admin client sends that request now.
It could refuse both once. We did that where the harm is worst or the timely case rare: for re-created topics, transactions and readers' commits. Elsewhere it would fail stock admin clients in plain use.

**Test.** `a_deletion_that_a_proxy_held_up_spares_a_topic_that_has_been_created_since` is expected to fail.
