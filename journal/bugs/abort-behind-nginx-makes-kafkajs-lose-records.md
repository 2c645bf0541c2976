# Behind nginx, an abort makes KafkaJS lose and double records of the next transaction

Status: open

Found by a tester of the stock clients on `885b8202`, with no fault. The records have no keys, and one leader is 25 or 50 ms further away than the coordinator. At 50 ms, 16 of 120 committed records were lost and 24 doubled.

**Cause.** An abort closes the producer's connections, and is answered once their other ends have closed too. nginx closes its end at once, so the closure is still on its way to the client, and crosses the next `send`. KafkaJS retries that with its records spread anew.
It holds behind HAProxy, and with nginx's `proxy_half_close on`. Under the same load Kafka lost 23 and doubled 25 of 120, by another retry.

**Not tried.** Leaving the connection open, which fails the next `send` for good, or delaying the abort's answer, which no bound makes safe.

**Test.** `an_abort_closes_no_connection_of_kafkajs` is expected to fail. It shows the closure, and not the client's retry.
