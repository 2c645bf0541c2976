# A delayed batch can be appended after its producer has changed its login

Status: open

Open. What [the fix for a new login](retry-under-a-new-login-is-stored-twice.md) has left. Each case takes a change of login.

**Fixed without a proxy.** A batch is [probed](../abandoned-requests.md#the-rule) if another login has gone past its epoch or [its sequence](delayed-copy-under-the-old-login.md) since its own last wrote, and that state is still in memory. A delayed one lies on a closed connection, and is dropped.
That costs two further lookups for every batch under a login. Each new epoch of a thief can cost the producer one probe, and a retry of the batches behind it.

## A batch of an old epoch, on a connection that a proxy keeps open

Found by reading. No fix can work. Take these requests, all with one producer id, on connections that stay open:

1. `blue` writes sequence 0 of epoch 0.
2. `green` writes sequence 0 of epoch 1.
3. Sequence 1 of epoch 0 comes from `blue`.

If `green` is the producer's new login, the third is late, and must be refused. If `green` is a thief who has read the id, it is timely, and refusing it lets any user fence any producer.
The leader sees the same bytes at the same times, and nothing in the protocol ties two logins together. A retriable refusal would tell them apart only if no copy of the batch followed, and a proxy can hold several.

## A very old retry, on an open connection

Found by a tester, with raw requests. A batch is stored again if it is due under its own login, and its original came under another, is not among the last five, and has left memory. A stock client sends that only through a proxy that holds it up.

**Attempt.** The leader searched the log whenever another state of the family had used the batch's sequence, and appended the batch if it found other records. The retry then waited for that search.
But so did the first batch of every newcomer whose family some other producer shares, which is one in 4,500 on a partition of 60,000 producers. The search goes back to that stranger's first batch.
One took 0.8 s through 500 MB in the page cache, so a week's log takes minutes. That stalls correct producers in plain use, and it was taken out. `a_newcomer_waits_for_no_search_through_a_strangers_batches` fails with it.

**Untried.** The id in the body of the stranger's last batch would show that it is unrelated, for one read.

**Tests.** `a_fenced_epoch_is_refused_although_the_next_one_came_under_a_new_login` passes. `a_fenced_epoch_is_refused_under_its_old_login_although_a_proxy_hides_the_closure` and `an_old_first_batch_is_not_appended_again_under_a_new_login` are expected to fail.
The second used to fail on the right answer, since its batches never left memory. It now fails only on a second append.
