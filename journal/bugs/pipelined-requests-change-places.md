# Requests on one connection took effect out of order

Status: fixed, lost data

Fixed. Lost data, a wrong answer, and security. The review's clients 2.

**How it showed.** A client sent a second request before the first was answered. DeleteRecords removed a record that was sent after it, DeleteAcls removed a Deny
that was created after it, and DeleteTopics followed by CreateTopics left no topic.

**Cause.** A connection passed each request to the broker as soon as it was read. Some handlers wait before they act, and others do not.

**Fix.** A request is not read until those before it are answered (`must_await`). There are three exceptions: a Produce may follow a Produce, a Fetch holds up nothing, and
ApiVersions neither waits nor is waited for. The simulator's connections follow the same rule.

**Cost.** Requests other than writes no longer overlap on one connection, as in Kafka. Offset commits that are pipelined take a round of replication each, and a Metadata
request between two writes makes the second wait for the first one's commit. We have not measured it.

**Tests.** `a_request_waits_for_those_before_it_but_writes_overlap_and_a_fetch_holds_up_nothing`, in which all six requests get through at once without the fix.

**Review.** Read only. A plain write can still pass a transactional one that waits for its coordinator on the same connection, but the two are of different producers.
