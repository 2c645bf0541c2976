# A user could fence another's producer, or have its record acknowledged and dropped

Status: fixed, lost data

Fixed. Lost data. The review's K10.

**How it showed.** A user wrote under an id that it had read in the topic. With a high epoch it stopped the producer. With bytes that collided, the producer was told that its record was stored.

**Cause.** The fingerprint was XXH64, seeded with the public id. Nothing tied an id to a user.

**Fix.** The fingerprint is keyed with a secret in the metadata, and a partition knows an idempotent producer by a keyed hash of its id and user. A write into an open transaction must come under the transactional id that the coordinator has vouched for; before, any would do. See [the design](../retries.md).

**Cost.** A metadata record at level 3, and no protection below it. Every idempotent batch is also hashed with SHA-256, which was not measured. With logins, `DescribeProducers` lists the hashed ids.

**Tests.** `a_user_can_neither_fence_anothers_producer_nor_use_up_its_sequence`, `a_user_cannot_write_into_anothers_open_transaction` and `batches_that_were_made_to_collide_are_told_apart_under_the_secret`. They fail with those checks and the key taken out.

**Review.** On real processes a fellow writer forged the plain id, the hashed id and a transactional id, also after a blackout, a change of leader and an expiry. It got a record into another's open transaction, and that producer's next batch was refused. With the check of the transactional id nothing else worked, except that a producer which first wrote at level 2 can still be fenced in that partition at level 3.

**Review.** The secret outlives the loss of every controller, with the brokers up or down (`the_secret_outlives_every_controller_so_retries_are_still_recognised`). It is drawn from a generator with a random 64-bit seed, so it is no stronger than that. The binding of ids was only read.
