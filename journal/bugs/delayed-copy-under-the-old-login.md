# A delayed copy under the old login was stored again, long after its retry under the new one

Status: fixed, wrong answer

Fixed, and since then also if [its connection stays open](no-login-fences-another.md). Found by a developer, by reading, and shown in a unit test.

**How it shows.** A cut holds a batch up. Its producer connects under a new login, repeats the batch, and writes more than five others. Once those have left memory, the delayed copy arrives, and is appended.

**Cause.** The copy's sequence is still due in its old login's state. Another login's state was searched only in memory, and only a later *epoch* of it led to a probe.

**Fix.** A batch is also probed if another login has passed its sequence in the same epoch. A delayed copy lies on a closed connection, and is dropped.

**Cost.** A producer that is behind a thief, or behind an unrelated producer of its family, is probed once in each epoch, and repeats the batches that it had sent behind that one. After that probe the other login is taken for a stranger.

**Tests.** `a_delayed_copy_is_dropped_although_its_original_came_long_ago_under_a_new_login`, and `anothers_lead_in_sequences_costs_a_producer_only_one_probe`.
