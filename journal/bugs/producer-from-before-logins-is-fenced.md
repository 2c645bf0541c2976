# A producer from before logins, or before feature level 3, could be fenced by another user

Status: fixed, security

Fixed. Security, and a stop. Found by a reviewer of the fix for [one user harming another's producer](one-user-harms-anothers-producer.md).

**How it showed.** A producer wrote to a partition at level 2, and went on at level 3. Another user with the right to write that topic sent a batch under its id with a later epoch, and the producer's next batch was refused as fenced.
The same happened if the producer began before logins were turned on.

**Cause.** Such a producer kept its plain id in that partition, so that its sequence went on and its retries were recognised. Nothing recorded whose it was.

**Fix.** The state under the plain id is only read. A user's batch is checked against it, and appended under the id that is bound to that user. So nobody needs to know the owner.

**Cost.** Such a producer has two entries in the producer state until the old one expires.

**Tests.** `a_producer_from_before_logins_goes_on_and_cannot_be_fenced_by_another_user` replaces the script that was expected to fail. It fails if batches are appended under the plain id.

**Review.** Read only, for retries from before and after the first bound batch, for older epochs and for archived states. Nothing was found.
