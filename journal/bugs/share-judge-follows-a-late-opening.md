# The share judge moved a session to a connection whose opening was kept out

Status: fixed, other

A fault of the check, found by seed 1815 at `9b9ed265`: "it was acquired while it was held".

**Cause.** A member's opening ShareFetch came late, on an older connection. The broker now keeps that out, so the session stayed on the newer connection, and its records were rightly released when that closed. The recorder took every opening to succeed, and so saw no end of a session.

**Fix.** An opening on an older connection counts only once it has succeeded. That is stricter too: one that is kept out no longer excuses freed records.

The first try let the session end with either connection. A second reader showed that the older one's closure still lost track of it, and that it was looser.

**Test.** That seed, which CI runs.
