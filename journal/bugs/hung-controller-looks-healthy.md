# A controller whose disk hung was reported as healthy

Status: fixed, other

Fixed. Broken promises P48, P61 and P74. Found by a tester of the operator's tools.

**How it showed.** A standby's file system was frozen. A minute later the status was healthy, the standby was ready, and it had logged nothing. The runbooks
then allowed another controller to be stopped, after which nothing failed over.

**Cause.** A controller was missing only if it was silent, and one whose disk hangs answers from memory. So does one whose disk is full, and one that hears nothing from the leader goes on asking for votes.

**Fix.** A controller that has had something to write for 10 s, and has finished no write, is stalled. It logs that, tells the others, and is not ready unless it is a broker too.
The leader also counts a follower as stalled whose durable log has stood still for 10 s short of its own, which works at feature level 2 and for any cause.
A stalled controller is missing: in the status, in the metric, and for `controller remove`. A slow disk finishes writes, and so is not stalled however far it trails.

A stalled controller could have fallen silent instead, which needs no new field. But then controllers that share one swamped device would depose their leader.

**Cost.** One field in the controllers' messages, from feature level 3. A hang shows only 10 s after the next write is due. At level 2 a new active controller needs those 10 s again.
The feature level and the topic defaults cannot be changed while a standby is stalled.

**Tests.** `crates/controller/tests/stories/stalls.rs`, and `a_controller_is_not_ready_while_its_disk_hangs`. All but the one for a slow disk fail without the fix.

**Review.** On real processes a hung controller was missing within 11 s, also in an idle cluster, and was back a second after it healed: as a standby, as the active one, on a broker, at level 2, and as a node of `ab53891` among new ones. A frozen file system showed too. Pausing every node for 15 s raised no alarm.
