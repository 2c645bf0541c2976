# A client id or offset metadata that is not UTF-8 got its connection closed

Status: fixed, other

Found by a tester of the clients. Nothing was lost.

**How it showed.** kcat could not connect with a client id in Latin-1. Kafka takes it, and such metadata too.

**Cause.** Every string had to be valid UTF-8.

**Fix.** In a client id, and in the strings of OffsetCommit and TxnOffsetCommit, each invalid sequence becomes U+FFFD, as in Java. The codec library takes its strings from a buffer of ours, so no request is rewritten.
Other requests must still have valid names.

**Tests.** `a_client_id_need_not_be_utf_8` and `an_offsets_metadata_need_not_be_utf_8`.
