# A transactional write was appended after its abort marker, if its search of the log took that long

Status: fixed, wrong answer

Fixed. A wrong answer (P21, P23). Found by a reader who had seen no reports.

**How it showed.** A transactional client of Produce version 7 gave a failed batch's sequence to its next batch, as KafkaJS does. While the leader searched a slow disk for an original of that batch,
the client aborted. The batch was then appended after the marker. There it opened a transaction that no coordinator knew of, which the producer's next marker would have decided.

**Cause.** A write that is admitted to its transaction must be appended at once. One that waited for a search was not admitted again.

**Fix.** After a search, a transactional batch goes on only if its sequence still counts as used, which it does not once a marker has followed.
Otherwise it gets `REQUEST_TIMED_OUT`, and its retry is admitted anew (`broker/requests/produce/decision.rs`).

**Cost.** One retry, for a batch whose transaction has ended.

**Test.** `a_write_whose_search_of_the_log_outlasts_an_abort_opens_no_transaction` failed before the fix, when the batch was committed behind the marker.

**Review.** Read, and not broken. If the next transaction has used the sequence again meanwhile, the late batch is refused as out of order. No other wait lies between admission and append, for records or for offsets:
each admitted write resumes before the broker's next event, and one that needs a page of the archive is refused.
