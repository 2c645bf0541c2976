# A delayed batch can be appended after its producer has changed its login

What [the fix for a new login](retry-under-a-new-login-is-stored-twice.md) has left, where the two cases and their reasons are. Found by reading, and not reproduced.

**Test.** `a_fenced_epoch_is_refused_although_the_next_one_came_under_a_new_login` is expected to fail. The delayed copy has no test yet.
