# A request that is over a limit closes its connection

Status: not fixed

No bug. Nothing is lost or applied, the broker's log says what to send less of, and [the limits](../../docs/internals/budgets.md#one-request) are documented. Found by a developer or a reviewer; which of them was not recorded.

**A Produce of several batches that is over `clients.max_request_bytes`** cannot be given an error. One of its batches may be the retry of a batch that is stored, and must not be told that it failed.
To know that, the broker would have to read what the limit is there to keep out. Kafka closes the connection too. Stock clients send about 1 MB at most by default, where the limit is 32 MiB.
`several_batches_that_are_larger_than_a_request_may_be_close_their_connection_unanswered` checks it. [A single batch](large-record-is-never-answered.md) does get an error.

**A request with 60,000 ACLs or users** can be over the limit on strings or fields. Its answer has no error for the whole, only one for each item, so answering it is the very work that the limit bounds.
`a_request_has_only_as_many_items_as_one_step_can_serve` checks that limit. Smaller requests do the same job.
