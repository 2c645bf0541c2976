# A producer whose transactional id was lost altogether was not fenced

Status: fixed, wrong answer

Fixed. A committed transaction was called aborted and stored twice, and a replaced producer committed and fenced its successor. Found by a tester.

**How it showed.** An unclean election of a partition of `__transaction_state` gave up every record of an id. librdkafka got `INVALID_PRODUCER_ID_MAPPING`, aborted, took a new producer id, and sent its records again.

**Cause.** Only ids with a surviving record were retired. A lost one was treated like one that had expired, whose producer may go on.

**Fix.** A coordinator whose log has had a loss answers `PRODUCER_FENCED` to every call of an unknown id, except the first call of a new producer.

**Cost.** In such a partition, a producer whose id has expired is fenced too, and must be created anew. Nothing tells the two apart.

**Test.** `after_a_loss_the_producer_of_an_id_that_has_left_no_record_is_fenced`.
