# One record without a key got its whole batch called invalid

Status: fixed, wrong answer

Fixed. A wrong answer. The review's clients 6.

**How it showed.** Two of ten records for a compacted topic had no key. librdkafka was told that all ten were invalid, where Kafka names the two.

**Cause.** The check kept one flag for a batch, and the answer never had record errors.

**Fix.** The check keeps the runs of records that have no key, and the refusal names them and gives the reason (KIP-467).

**Cost.** None to speak of. Records beyond 8,192 separate runs in one batch are named only when they are sent again.

**Tests.** `a_compacted_topic_names_the_records_that_have_no_key` fails without it. The review's script holds, and so does its control.

**Review.** Read only. No other refusal by a topic has this code, so none gets this message wrongly.
