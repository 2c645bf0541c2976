# Dead letters took no right to write, and no quota

Status: fixed, security

**Found by** a model that tested the known bugs, and one that tested tenants, at `885b8202`.

**How it showed.** A user put a record into a topic on which it was denied everything. Another had 100 MB/s of letters written under a quota of 100 kB/s.

**Cause.** Brokers write letters in their own name.

**Fix.** Naming the topic takes Write on it. Letters are held to their member's `producer_byte_rate`.

**Cost.** A right that is revoked later does not stop the letters. Their allowance is apart from the client's own writes.

**Test.** `naming_a_topic_for_dead_letters_takes_the_right_to_write_there`, `dead_letters_are_held_to_the_quota_of_the_member_that_rejects`.
