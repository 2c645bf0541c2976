# After a salvage a leader ignored one broker for good

Status: fixed, other

Fixed. A stall. Found by a reviewer of the fixes for producers, in a fresh seed of the simulator.

**How it showed.** The controllers were set back. A broker restarted before they learnt of it, and got epoch 4 where it had had 5. After the salvage its
replicas never caught up, until it or their leader was restarted.

**Cause.** The leader still had a session of epoch 5, and took every pull of epoch 4 for a late one.

**Fix.** A session gives way to a lower one if the metadata has passed its epoch, and yet has the lower one as the broker's.

**Cost.** None.

**Tests.** `a_broker_that_restored_controllers_gave_a_lower_epoch_follows_its_leader_again`, which never settled before the fix.

**Review.** Read only. A late pull of an earlier boot cannot end the current session once the leader's metadata has the new epoch.
