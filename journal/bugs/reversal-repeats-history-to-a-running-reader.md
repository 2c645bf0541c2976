# A reversal gives a reader that has reconnected its whole history again

Status: open

Found by a tester of clients' records. A share worker outlived the first site's outage, and after the reversal was given all its 40,000 jobs again.

**Cause.** The reversal looks only for writers. The new copy fills from offset 0 under a subscribed member, and a group with members is not given the source's offsets.

**A possible fix.** Refuse the reversal while a member subscribes to a topic that is to be replaced, and serve no member from the copy before its offsets have arrived.
