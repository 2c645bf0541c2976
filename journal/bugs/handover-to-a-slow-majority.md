# A slow controller handed over to one that needed another slow disk for its majority

Status: fixed, wrong answer

Fixed. Availability. Found by a reviewer of the fix for [wrong clocks](clocks-wrong-together.md).

**How it showed.** Once idle controllers wrote each second, `nor_again_and_again_when_each_is_the_slow_one_in_turn` saw up to nine terms where it allows four.
The test was given a pause between its rounds, which hid this. It has its first timing again.

**Cause.** One prompt follower was enough for a handover. With two of three disks slow, its election waited for a slow vote and timed out, several times over.

**Fix.** A controller whose disk is merely slow hands over only if a majority is ahead of it. One whose disk hangs still needs only an heir.

**Cost.** None.

**Tests.** That test and `nor_to_one_that_would_need_a_slow_disk_for_its_majority` fail without the fix.

**Review.** Read only. Nothing was found, and the story's pause is gone.
