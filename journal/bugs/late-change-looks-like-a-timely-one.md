# A late request passes behind a proxy if it looks like plain use

Status: not fixed

Fixed where the request undoes another connection's change. A late `retention.ms` or DeleteRecords deleted 100 of 100 later records, and a late commit set offset 90 back to 10.

**Cause.** A request in doubt was taken after a probe or a repeat. A proxy feigns both. We had written that no fix could work, but had shown only that late and timely requests look alike.

**Fix.** [Its connection is closed](../one-rule-for-late-requests.md#the-rule), and only a live client comes back.

**What is left.** A request that is only probed can pass behind a proxy that keeps its connection open, or if its client keeps the connection through a cut of under 11 s.
[Each such case has a twin](../one-rule-for-late-requests.md#what-is-left-and-why-no-rule-cures-it) that a refusal would fail every time:

- the deletion of a topic, a group or records that nobody has repeated, unless its client repeats it unseen, and its connection has [been idle](../late-requests-and-plain-use.md#a-connection-that-has-idled);
- a connection's first request, if the proxy connects late and no ApiVersions came before it, and any request over HTTP;
- a change that the same client id has reversed at another broker, unless it lowers a retention or comes from Java or franz-go;
- an operator's rewind, or a first commit or idempotent first batch for a re-created topic;
- a change whose rival only an earlier controller or leader knew.

**Tests.** `late_requests/proxied.rs` has the fixed cases. It has expected failures too, as is `a_deletion_that_a_proxy_held_up_spares_a_topic_that_has_been_created_since`.
