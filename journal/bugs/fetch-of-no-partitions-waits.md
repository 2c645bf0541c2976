# A Fetch that named no partition waited

Status: fixed, other

Found by a tester, beside Kafka. Java's consumer ends its session with such a request, so `close()` took the whole `fetch.max.wait.ms`.

**Fix.** A session without partitions is answered at once.

**Test.** `a_fetch_of_no_partitions_is_answered_at_once`.
