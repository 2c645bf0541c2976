# A delayed batch or an old retry was appended after its producer had changed its login

Status: fixed, wrong answer

What [the fix for a new login](retry-under-a-new-login-is-stored-twice.md) has left. Each case takes a change of login.

**Fixed, also behind a proxy.** A batch [has its connection closed](../one-rule-for-late-requests.md#the-rule) if another login has gone past its epoch or [its sequence](delayed-copy-under-the-old-login.md) since its own last wrote, and that state is still in memory.
If the producer comes back under the same login, the other is a stranger, and is not heeded again. So a thief costs it one reconnection. That costs two further lookups for every batch under a login.

We had written that no fix could work, since a thief's epoch and a new login's look the same. But only the thief's victim opens a new connection under the old login.

## A very old retry, on an open connection

Found by a tester, with raw requests. A batch was stored again if it is due under its own login, and its original came under another, is not among the last five, and has left memory. A stock client sends that only through a proxy that holds it up.

**Attempt.** The leader searched the log whenever another state of the family had used the batch's sequence, and appended the batch if it found other records. The retry then waited for that search.
But so did the first batch of every newcomer whose family some other producer shares, which is one in 4,500 on a partition of 60,000 producers. The search goes back to that stranger's first batch.
One took 0.8 s through 500 MB in the page cache, so a week's log takes minutes. That stalls correct producers in plain use, and it was taken out.

**Fix.** The leader first reads the other login's last batch, whose body has the id that its client sent (`produce/overtakers.rs`). Another id shows an unrelated producer, for one read. The same id has the log searched, once.
So only a thief, who may write to the topic, can make a newcomer wait for a search, and only through what it has written under that id. A batch that cannot be read counts as the same producer's.

**What no rule can refuse.** A batch of the old epoch that comes on a new connection under the old login. That is just what a thief's victim sends.

**Tests.** `a_fenced_epoch_is_refused_although_the_next_one_came_under_a_new_login` has two copies on an open connection. `an_old_first_batch_is_not_appended_again_under_a_new_login` was an expected failure.
`a_newcomer_waits_for_no_search_through_a_strangers_batches_and_for_one_through_a_thiefs` replaces the attempt's test, whose stranger was a thief. It has two ids that really share a family.
