# A controller that was deposed while suspended sets a broker's time back, and its writes expire early if it then dies

Open. Lost data. Found by a reviewer of the fix for [a suspended broker](suspended-broker-stamps-early.md).

**How it shows.** In the simulator, the controller wakes after 15 s and answers a leader that is cut off from its successor. The leader takes a write, and dies
before the successor answers it. The record has a retention of 20 s and goes after 6 s, unless its producer's own timestamp keeps it. A leader that lives reports the gap, and loses nothing.

**Cause.** A broker follows any controller that has as much metadata as itself, backward too.

**Why it is open.** A cure was built and passed this test: a broker goes back only once `Uptime::earliest` is over 2 s beyond the first reply that was behind, which proves
a later commit. But stamps then stay ahead for three seconds after each outage of the controllers, and 1 seed in 200 found records overdue. Retention dates a stamp
from the future only once it reaches that segment. It should do so as soon as the time goes back; then that cure should hold.

**Tests.** `it_is_kept_even_if_its_leader_dies_before_the_active_controller_answers` is expected to fail.
