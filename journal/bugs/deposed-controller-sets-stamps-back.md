# A controller that was deposed while suspended set a broker's time back, and its writes expired early if it then died

Status: fixed, lost data

Fixed. Lost data. Found by a reviewer of the fix for [a suspended broker](suspended-broker-stamps-early.md).

**How it showed.** In the simulator, the controller woke after 15 s and answered a leader that was cut off from its successor. The leader took a write, and died
before the successor answered it. The record had a retention of 20 s and went after 6 s, unless its producer's own timestamp kept it.

**Cause.** A broker follows any controller that has as much metadata as itself, backward too.

**Fix.** The [leader gaps](suspended-broker-dies-unheard.md) cover it. A controller takes a broker's time as confirmed only once that broker has seen its term, and so
ignores earlier controllers. Until then it goes by the earliest confirmed time of all running brokers, which each note of the time passes on.

**Cost.** As for leader gaps.

**Tests.** `it_is_kept_even_if_its_leader_dies_before_the_active_controller_answers` was an expected failure, and passes unchanged.

**Review.** Read only.
