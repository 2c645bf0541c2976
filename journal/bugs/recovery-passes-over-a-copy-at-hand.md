# `hawser controller recover` passed over the newest copy at hand

Status: fixed, lost data

Fixed. A topic was undone, and the broker that had it was refused. Seen in the simulator's seed 1000006300013882, and traced by a tester on real processes.

**How it showed.** A broker ran with the newest copy and one dead disk, and could not reach one of three controllers. The operator agreed to go on without that disk.

**Cause.** The controller that recovers is chosen by its own log, and used only the copies of brokers that it heard itself.

**Fix.** The other controllers send it their newest copy. Until that has come, their findings show it a change that it lacks, whose loss needs a consent of its own. The command does not widen its consent to that.
A recovery with `--from` waits for a copy of that history. The status tells a broker that is down from one that cannot open a disk.

To choose the controller by its copies would need a new field in the findings. Emptied controllers do not know the feature level, and so could not send it.

**Test.** `a_recovery_takes_the_newest_copy_whichever_controller_cannot_hear_its_broker`.
