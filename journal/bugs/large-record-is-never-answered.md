# A record that its topic allowed got no answer if it was over `clients.max_request_bytes`

Status: fixed, other

Fixed. A stall. The review's clients 4.

**How it showed.** A topic allowed 50 MiB. A record of 40 MiB timed out with no error code, and so did the small one behind it.

**Cause.** A request over the limit closed its connection, and the client sent it again.

**Fix.** Such a Produce is read and discarded, and is answered `MESSAGE_TOO_LARGE` with the setting's name, if it has a single batch. That is how librdkafka sends every batch, and Java one that fills its request.

**Cost.** The discarded bytes cross the link, once. An oversized request of several batches still closes its connection, as in Kafka: one of them may be a retry of a batch that is stored, and must not be told that it failed.

**Tests.** `a_batch_that_is_larger_than_a_request_may_be_is_refused_and_the_next_is_served` fails without it. The review's script holds, and so does its control.

**Review.** A frame whose length was too small for any request was also taken for one that is too large, and a request was made of the bytes after it.
It closes its connection again. `a_frame_that_is_too_short_is_not_taken_for_one_that_is_too_large` was seen to fail before that. The discarded bytes [counted toward no quota](discarded-batches-escape-the-quota.md), which is fixed.
