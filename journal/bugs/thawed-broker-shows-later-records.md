# A broker whose clocks had all stood still showed a revoked user records that were written after the revocation

Status: fixed, security

Fixed. Security. Part of what [the fix for a suspended machine](suspended-broker-serves-a-revoked-user.md) had left. [The rest is open.](frozen-broker-serves-a-revoked-user.md) Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** In a test, a follower was frozen with all its clocks, a user lost her rights, and a record was written. The follower thawed, heard no controller, took the record from its leader, and showed it to her.
It also took her writes to a partition of one replica for over 3 s, although other brokers were answering it.

**Cause.** Its lease had not run out by its own clocks, and it asked other brokers for the version of their users and ACLs only after 3 s without a controller.

**Fix.** A broker that was frozen for so long has been fenced. The others now give their version to a fenced broker in every feed of records, and in answer to each ping, which it sends twice a second.
A broker that is given a later version is in doubt at once, before the records can be read. That ends when it has the version, or when a controller has answered a heartbeat that it sent afterwards.

**Cost.** A field of the feed at level 3, which is left out for a broker that is up. A broker that is returning closes the connections whose requests it reads while it lacks a change that its leader has.

**Tests.** `a_thawed_follower_shows_a_revoked_user_nothing_that_was_written_since` and `a_thawed_broker_takes_no_write_of_a_revoked_user_once_another_has_answered_it` fail without the fix.
Also `a_thawed_broker_serves_users_again_once_it_has_caught_up` and `an_answer_from_before_a_freeze_does_not_end_the_doubt_that_another_broker_has_raised`. No real virtual machine was paused.

**Review.** Read, and the tests with logins on real processes were run. A broker that is up in its own metadata is never told a later version by one that lags behind it.
A broker could tell a version that restored controllers had lost, which [is fixed](stale-broker-raises-doubt-after-a-restore.md).
