# One share session of unknown partitions shut out all others

Status: fixed, security

**How it showed.** A user with Read on one group named 99,990 partitions of a topic that did not exist. Every other new session on that broker was refused until the user disconnected.
Each later fetch of 40 bytes cost 49 ms of the broker's thread, and was answered with 2.2 MB. Share groups were off by default then.

**Cause.** A refused partition stayed in its session, counted toward the broker's 100,000, and was refused again in every response.

**Fix.** A session with more than 1,000 such partitions gets their errors once, and ends. Dropping only those partitions was rejected: one that is unknown because this broker's metadata trails would never be served, since clients list only changes.

**What is left.** Such a user can still take all of a broker's sessions, or its places with a hundred of them. No limit is kept for each user.

**Test.** `a_session_with_too_many_unknown_partitions_ends_and_takes_no_place_from_others`.
