# One cut-off bootstrap broker kept new KafkaJS clients out of the cluster

Status: fixed, other

Fixed. A breach of P1 after one cut, with or without logins. Found by a tester of logins under faults.

**How it showed.** The first bootstrap broker had lost its lease, and clients still reached it. KafkaJS never tried the others. With that broker dead, it wrote after 0.4 s.

**Cause.** A broker without its lease closes connections. KafkaJS goes on to its next address only after a socket's error, and only during its greeting or login.

**Fix.** Such a broker resets the connection: before the SASL handshake of a client that names no software, or at an ApiVersions request of version 2. It would have closed those connections a request later.

**Tests.** `kafkajs_goes_on_to_its_next_bootstrap_broker` and `kafkajs_goes_on_to_its_next_bootstrap_broker_to_log_in`.
