# A mass reconnect with PLAIN locked the fleet out

Status: fixed, other

Found by the tester of stress, on `ea781db6`. Of 15,000 producers that gave a login 10 s, 404 got in, and then none.

**Cause.** Passwords were hashed in order of arrival, and nothing watched the sockets meanwhile. Once the queue was longer than the clients' timeout, every hash was for a client that had left.

**Fix.** [A password, a token, a TLS hello or a queued listing is dropped](../slow-replicas.md#logins) if its socket has closed by its turn. Other clients' latency still rises during such a storm.

**Tests.** `a_client_that_leaves_while_it_waits_for_its_turn_costs_no_hash`, `a_client_that_has_left_behind_its_hello_is_sent_no_signature`, `a_listing_that_has_queued_is_dropped_if_its_client_has_left_unnoticed`.
