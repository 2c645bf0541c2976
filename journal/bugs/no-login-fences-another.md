# A delayed batch can be appended after its producer has changed its login

What [the fix for a new login](retry-under-a-new-login-is-stored-twice.md) has left, where the two cases and their reasons are. Found by reading, and not reproduced.

**Test.** None yet.
