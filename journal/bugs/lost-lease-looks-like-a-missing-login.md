# A broker without its lease looked to franz-go like a missing login

Status: fixed, other

**How it showed.** One broker was cut off from the other nodes, but not from clients. Of 20 transactional franz-go producers that then started, 5 to 8 failed with "is SASL missing?".

**Cause.** The broker answered ApiVersions, and closed the connection in order at the next request. Kafka does that only for a missing login, so franz-go tries no other broker.

**Fix.** A connection on which the broker hangs up before it has answered anything but ApiVersions is reset. Clients meet that as they do a broker that has died. Later closures stay orderly, since a reset can discard answers.
Closing at ApiVersions would not do: franz-go takes that for missing TLS, and the admin needs that answer.

**What is left.** A TCP proxy may turn the reset into an orderly closure. franz-go's `AlwaysRetryEOF` covers that.

**Test.** `a_connection_that_is_turned_away_at_its_first_request_is_reset`.
