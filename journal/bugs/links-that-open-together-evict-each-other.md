# Hundreds of TLS links that opened together evicted each other

Status: fixed, other

Fixed. A stall, in no release. It came with [the thread for peers' handshakes](handshakes-on-the-peer-port-hold-up-heartbeats.md). Found by a reviewer.

**How it showed.** On real processes with RSA keys of 4,096 bits and a busy machine, callers from 150 addresses opened links to one node at once, and retried as nodes do.
450 links took 9 s instead of 3 to 5. Of 900, which had taken 7 to 10 s, 260 and 575 were still not made after 25 s.

**Cause.** The port holds 256 unproven connections. While one thread did both, it evicted one only after it had answered all the others. Now it accepted as fast as callers came, so each was evicted before its handshake was over, and came again.

**Fix.** The port makes room for each caller on the thread for handshakes, behind those that are ready to go on. The rest wait in the kernel's queue. In two runs, 450 links then took 5 and 8 s, and 900 took 11 s.

**Cost.** A new link waits for one more round of that thread. It also waits for all the handshakes of a flood that came before it, as it did before there was such a thread.

**Tests.** `a_caller_that_waits_for_its_handshake_is_not_evicted_by_those_behind_it`, seen to fail without the fix. The flood was run again, and changed no leader. No cluster of 150 real nodes was run.

**Review.** Read, and the floods were not run again. Making room never blocks the thread for handshakes, and one task still accepts, so the port's limit holds. A link that is being dialled does not use that thread. Nothing was found.
