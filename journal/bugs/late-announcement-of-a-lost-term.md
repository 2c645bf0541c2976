# A broker exited on late metadata of a lost history, if that history's announcement of its term was late too

Status: fixed, other

Fixed. A stop. What was left of [a fixed bug](late-metadata-of-a-lost-history.md). Found by its reviewer, and reproduced in the simulator.

**How it showed.** The lost history had the higher term. A controller's greeting at its takeover, and then its snapshot, reached a broker's next process, which restored controllers had registered.
The broker found another process in its place, and exited.

**Cause.** An `Alive` without a time named no process, so the broker took its term as announced to itself.

**Fix.** Every answer names the process whose report it answers, and only such an answer announces a term. A build of level 2 always sends the time, which names it too.

**Cost.** A field of `Alive`, at level 3.

**Tests.** `nor_if_the_announcement_of_that_term_is_late_too` was expected to fail before the fix.

**Review.** Only read, and no fault was found. A controller pushes only to a broker whose registration or heartbeat it has answered, and both answers name the process. Those of `ab53891` always carry the time.
If the answer is lost and the metadata arrives, that is dropped, and sent again after a later report. A late answer to the very process that still runs does announce its term, as before.
