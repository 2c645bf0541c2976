# The generator waited two request timeouts for a frozen broker

Status: fixed, other

It was a fault of the benchmark. When [a zone was frozen](../the-number.md#three-zones), its partitions had new leaders after 1.2 s, and their producers returned after 62.

**Cause.** After a timeout the generator asked for metadata, and retried 100 ms later. If it had asked a frozen broker, the old leader still stood. That broker's kernel accepted the new connection, the batches went out on it at once,
and were bound to it for another timeout. A stock client sends no batch before ApiVersions is answered, so its batches are still free when the metadata comes.

**Fix.** After a timeout the generator does the same (`generator/producer.rs`). With a timeout of 8 s and the frozen broker first in its list, `scale-part`'s longest stall fell from 16.3 s to 10.3, in two runs each. Two seconds of that are questions to the frozen broker.

**The first timeout stays.** One of three brokers got SIGSTOP, under six idempotent producers of each kind with their defaults. These are each one's longest wait, in seconds:

| | Hawser | Kafka 4.4 |
|---|---|---|
| Java, whose `request.timeout.ms` is 30 s | 30.1 | 30.1 to 30.2 |
| librdkafka, whose `socket.timeout.ms` is 60 s | 60.4 to 60.9 | 60.5 to 61.6 |

A batch that is in flight to a silent broker waits for its client's timeout, and no other broker can answer on that connection. So a bound of 3 s on stalls at a silent loss of power takes clients with a timeout of a second or two.
