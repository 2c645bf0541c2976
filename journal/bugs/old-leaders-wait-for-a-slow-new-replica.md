# During an upgrade, commits wait for a slow disk's trial

Status: open

Found by a tester of the gate for moves, which brought it in. It costs time only.

**How it showed.** The controllers were new and the brokers of `885b8202`. One disk took 40 ms more for each operation, and repair had emptied it. During each trial of 30 s, the busiest partition's
median write took 338 and 329 ms in two runs. With new brokers it took 23 ms.

**Cause.** An old leader still lets a slow replica join if a move waits for it. So it holds commits for the new replica and proposes it, and the new controller takes it out of the ISR again.
By reading, a requested move or a drain that adds or keeps a slow replica does the same under an old leader.

**Not built.** Begin no trial for a partition whose leader does not support feature level 7. That would leave the requested moves.

**Test.** None in the repository, since it needs two builds.
