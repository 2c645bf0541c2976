# A late EndTxn of transactions v1 can end the next transaction, if it is its connection's first request

Status: not fixed

A client's fault that Kafka shares. A wrong answer. What is left of the review's K11. No fix is left to try.

**How it showed.** In two stories, a late commit ended the next transaction halfway. In one, the client sent it to a broker that was not its coordinator, on a connection that it had used for
metadata, and that broker became the coordinator before it arrived. In the other, it was the first request of a connection whose handshake was delayed with it.

**Cause.** A new coordinator trusted connections that were in use for other purposes. And a connection counts as opened when the broker accepts it. See [the design](../late-requests.md#what-is-left).

**Fix.** The first is fixed: that trust is gone.

No broker can cure the second. Take a client that opens a connection for each try, and sends EndTxn as its first bytes. Each try looks the same whether it is timely or late: a new connection with the same bytes.
To let that client commit at all, a broker must take some try, say the third. The network can delay three tries of the transaction before, and the broker takes the third of those.
Refusing a first request once would only help clients that repeat it on the same connection, and would refuse every other for good. A client is safe if it waits for any answer first, as to ApiVersions, a TLS handshake or a login.

**Correction.** That proof holds only behind a proxy. Without one, the client has closed the delayed connection, so a [probe of its first request](../one-rule-for-late-requests.md#the-rule) fails. The same kept a late first OffsetCommit from setting 90 back to 10.
The test is `the_first_request_of_a_delayed_connection_neither_ends_a_transaction_nor_sets_an_offset_back`.

**Cost.** After a change of coordinator, franz-go and sarama reconnect once.

**Tests.** `a_late_end_is_kept_out_by_a_broker_that_has_only_since_become_the_coordinator` was an expected failure. `a_late_end_is_kept_out_although_its_handshake_was_delayed_with_it` still is one.

**Review.** The first case remained for versions 0 and 1, and [is fixed for them too](late-end-of-an-old-version-is-trusted.md). The argument for the second holds.
We took KafkaJS for such a client, since it sends ApiVersions only on its first connection. That was wrong: by its source (`eosManager`), an EndTxn that fails leaves it in a state from which no transaction begins, so its epoch has no next transaction.
No stock client has shown the bug. A first EndTxn is now also held for 50 ms, so it takes a proxy that connects late and withholds the closure too.
