# A client with a pool of connections can have to repeat a rewind

Found by a tester of the clients. Nothing is lost. `f8a60b92` closed the connection.

**How it shows.** With no fault, kafka-go's `Client` sets a group's offset back, and gets `COORDINATOR_LOAD_IN_PROGRESS`, which it does not retry. Its repeat is taken.

**Cause.** A newer connection has committed, and is still open. That is [just what a late commit looks like](../abandoned-requests.md#where-two-histories-look-the-same) behind a proxy.

**Test.** `a_rewind_on_an_old_connection_is_taken_at_once_or_when_it_is_repeated` pins the refusal.
