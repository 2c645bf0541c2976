# A lost page of the producers' archive could double a batch, or let a fenced epoch write

Status: fixed, wrong answer

Fixed, for as long as the log has the producer's batches. A wrong answer. Found by reading.

**How it showed.** Both files of a page were lost on the leader, and no in-sync follower had an intact one. A producer of that page retried the first batch of an epoch above 0, and it was stored twice. Or an instance that it had fenced sent such a batch, and it was stored.

**Cause.** The page's producers are refused with `UNKNOWN_PRODUCER_ID` until they take a new epoch, and any batch at sequence 0 of an epoch above 0 passed for that.

**Fix.** Such a batch waits for a search of the log, as an old retry does. A header of a later epoch fences it, and one of its own epoch makes it a retry. The batches behind it get a retriable error meanwhile,
since a refusal would make the client take yet another epoch. A search that outlasts its request goes on with the next retry.

**What no fix can do.** Once the producer's batches have left the log too, no byte tells its retry from a new epoch, and [it is believed](../../docs/guarantees.md#producers). Refusing it was built, and dropped.
Clients answer that refusal by sending the same records in the next epoch, so they would be stored all the same, or the producer would never get in.

**Cost.** Each producer of a lost page has the log's headers read once, back to its latest batch. After the loss of an index page every new producer seems to be one of them, and has all the headers read before its first write.
While the leader has a gap that is not given up, they wait. No format changes.

**Tests.** `a_retry_is_stored_once_although_every_replica_has_lost_its_page` and `a_fenced_epoch_stays_fenced_although_every_replica_has_lost_its_page` were expected failures.
Their new neighbours cover a lost index, the batches behind the first, and the producers that must still get in.

**Review.** Not broken, on three real brokers that lost every file of an archive of 30,000 producers. All 20 retries got their offsets, all 20 fenced epochs were refused, and 20 new epochs and a newcomer got in.
The build before the fix stored the retries twice, and let the fenced epochs write. Transactional producers were checked only by reading.
