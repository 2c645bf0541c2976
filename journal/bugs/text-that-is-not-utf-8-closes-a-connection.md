# A client id or offset metadata that is not UTF-8 gets its connection closed

Open. Found by a tester of the clients. Nothing is lost.

**How it shows.** kcat cannot connect with a client id in Latin-1. Kafka takes it, and such metadata too.

**Cause.** Every string must be valid UTF-8 (`protocol/src/kafka/wire.rs`, and the codec library).

**To try.** Decode the client id with replacement characters, as Java does. For the metadata, the request would have to be rewritten before the library reads it.

**Test.** `a_client_id_need_not_be_utf_8` is expected to fail.
