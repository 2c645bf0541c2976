# In a re-created topic, transactions took 5 s, an abort killed librdkafka, and a batch passed the first

Status: fixed, wrong answer

Found by a tester, with stock clients and their defaults. Only the last takes a fault: a cut of 7 s. After 4,096 deletions, every new topic counted as re-created.

**Cause.** Each batch at sequence 0 was probed, and no proof was remembered. The batches behind it were refused meanwhile. franz-go then waited 5 s for metadata, and librdkafka hung if it aborted just then.
A probe that failed left no note of its batch, so the retry of the next was taken for the oldest.

**Fix.** [A probe holds back the whole connection, and its proof is remembered](../one-rule-for-late-requests.md#the-rule). Transactions v2 need none. Forgotten names are kept in a Bloom filter.

**Tests.** `batches_behind_a_probed_first_one_wait_for_it_and_the_proof_is_remembered`, `new_names_stay_new_however_many_others_are_dropped`, and the stock clients' `transacts_in_a_re_created_topic`.
