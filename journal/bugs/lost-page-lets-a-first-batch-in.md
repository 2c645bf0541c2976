# A lost page of the producers' archive can double a batch, or let a fenced epoch write

Open. A wrong answer. Found by reading.

**How it shows.** Both files of a page are lost on the leader, and no in-sync follower has an intact one. A producer of that page retries the first batch of an epoch above 0, and it is stored twice. Or an instance that it has fenced sends such a batch, and it is stored.

**Cause.** The page's producers are refused with `UNKNOWN_PRODUCER_ID` until they take a new epoch, and any batch at sequence 0 of an epoch above 0 passes for that.

**Fix.** None has been built. Letting such a batch wait for a search of the log, as an old retry does, was designed and rejected. The batches behind it would be refused meanwhile, so the client would take yet another epoch and begin another search.
And after the loss of an index page, every new producer would have the whole log read. What is left to try is to rebuild a lost page from the log once, in the background, while its producers get a retriable error.
Nothing can help a producer whose batches have left the log.

**Tests.** `a_retry_is_stored_once_although_every_replica_has_lost_its_page` and `a_fenced_epoch_stays_fenced_although_every_replica_has_lost_its_page` are expected to fail.
