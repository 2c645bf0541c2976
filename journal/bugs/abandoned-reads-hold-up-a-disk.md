# The reads of clients that had gone held up all others

Status: fixed, other

Fixed. A stall. The rest of the review's storage 5, after [each read was made quick](record-passes-for-frames.md).

**How it showed.** In the simulator, a thousand clients asked for old records and hung up. The disk did all their reads before that of the next client.

**Cause.** Every read went straight to the disk's queue, which had no bound and could not withdraw one.

**Fix.** A disk is given 64 reads for fetches at a time. The others wait in the broker, where connections take turns, and those of a connection that closes are dropped.

**Cost.** None that we know of. It was not measured.

**Tests.** `the_reads_of_clients_that_have_gone_do_not_hold_up_the_next` fails without the limit. `a_connection_with_many_reads_takes_turns_with_the_others`.

**Review.** Read only. The review's script holds.
