# A request that waited was answered under the rights that it came with

Status: fixed, security

Fixed. Security. Part of the review's R27.

**How it showed.** A Fetch that was waiting when its user lost the right to read was given records that were written after that, for up to a minute.
By reading, an admin request that waited for fresh metadata likewise ignored the revocation which that metadata brought.

**Cause.** A request took a copy of its rights when it arrived.

**Fix.** A Fetch takes its connection's rights when its answer is built. An admin request takes them again after each wait, until its change has been sent.

**Cost.** One more lookup of the connection for each Fetch.

**Tests.** `a_fetch_that_waits_is_answered_under_the_rights_that_are_left`, which fails on ab53891. The admin requests' part has no test.

**Review.** Read only. The admin requests' part still has no test.
