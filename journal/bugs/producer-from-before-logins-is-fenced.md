# A producer from before logins, or before feature level 3, can still be fenced by another user

Open. Security, and a stop. Found by a reviewer of the fix for [one user harming another's producer](one-user-harms-anothers-producer.md).

**How it showed.** A producer wrote to a partition at level 2, and went on at level 3. Another user with the right to write that topic sent a batch under its id with a later epoch, and the producer's next batch was refused as fenced.
The same happens if the producer began before logins were turned on.

**Cause.** Such a producer keeps its plain id in that partition, so that its sequence goes on and its retries are recognised. Nothing recorded whose it is.

**Fix.** None has been tried. Giving the id to the next user who writes under it would leave the thief only a race to win, but needs an owner in the producer state. Restarting the producer ends the danger, since it takes a new id.

**Cost.** None.

**Tests.** `producer_from_before_logins_is_fenced` is expected to fail.
