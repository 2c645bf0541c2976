# Requests that waited took far more memory than they were charged for

Status: fixed, other

Fixed. A crash. Found by reading, while working out [the most memory that clients can take](../../docs/limits.md#memory).

**How it showed.** It was not seen on a cluster. By arithmetic, 32 MiB of listings with empty names take over 1 GiB once they are decoded, and each connection's
waiting Fetch of 32 KiB takes 330 KiB.

**Cause.** A request was charged by its size on the wire. A Fetch without a session was not charged at all while it waited for records.

**Fix.** A large or pipelined request is also charged 48 bytes for each of its fields. A Fetch without a session that takes over 16 KiB is charged to the sessions' budget,
and is answered at once if that is used up.

**Cost.** Fewer large requests are served at once. Readers without a session poll while that budget is used up.

**Tests.** `a_request_that_waits_is_charged_for_its_size_in_memory_and_not_on_the_wire` and `large_fetches_without_a_session_wait_only_while_there_is_memory_for_them`.
Each fails with its rule taken out.

**Review.** Read only. The sessions' budget has no share for each user, so one user can make others read without a session.
