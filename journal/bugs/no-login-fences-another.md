# A delayed batch can be appended after its producer has changed its login

Open. What [the fix for a new login](retry-under-a-new-login-is-stored-twice.md) has left. Each case takes a change of login.

| case | found | why it is left |
|---|---|---|
| A delayed batch of an old epoch is appended, if the next epoch came under a new login, and a proxy keeps its connection open | by reading | A thief who writes a later epoch under the producer's id sends the same bytes. Refusing the batch would let any user fence any producer |
| A producer's very first batch is stored again, if it is retried under a new login after five more, and has left memory | by a tester, with raw requests; no stock client retries that far back | A search of the log would find it. But every newcomer whose family some other producer shares would then wait for such a search |
| Two producers of one partition share a family, and one's due sequence lets the other's later batch in first | by reading; a newcomer to a partition of 60,000 producers shares one once in 4,500 times, and its first batch must have failed too | An id has 60 bits for the family and the user. More for the family makes it easier for a thief to match the user |

**Fixed without a proxy.** A batch is [probed](../abandoned-requests.md#the-rule) if another login has written in a later epoch since its own last wrote, and that state is still in memory. A delayed one lies on a closed connection, and is dropped.
That costs two further lookups for every batch under a login. Each new epoch of a thief can cost the producer one probe, and a retry of the batches behind it.

**Tests.** `a_fenced_epoch_is_refused_although_the_next_one_came_under_a_new_login` passes. `a_fenced_epoch_is_refused_under_its_old_login_although_a_proxy_hides_the_closure`, `an_old_first_batch_is_not_appended_again_under_a_new_login` and `anothers_due_sequence_lets_no_later_batch_in_first` are expected to fail.
