# A leader that was cut off started a group by its old configs

Status: fixed, lost data

**Found by** a model that tested share groups, at `885b8202`.

**How it showed.** `earliest` was confirmed, and the group started at the end. Such a leader also confirmed a rejection that got no letter.

**Cause.** The coordinator stored whatever the leader had made of its own metadata.

**Fix.** Each sync names the configs that it rests on. A coordinator with later metadata refuses it if the difference could do harm.

**Cost.** Setting `read_committed` or a first topic for letters on a busy group can free its locks. It does not help if the coordinator has not heard either.

**Test.** `a_leader_that_has_not_heard_of_the_configs_finds_no_start`, `a_leader_that_has_not_heard_of_the_topic_for_letters_confirms_no_rejection`.
