# Describing or deleting share groups took gigabytes in one step

Status: fixed, other

**Found by** a model that tested a cluster that teams share, at `885b8202`.

**How it showed.** One description of 2,500 groups took 3 GB and 15 s. Deleting 30,000 states of a group with a long id took 2 GB.

**Cause.** Partitions without a state were described for free. A state was not charged for its group's id, and all were erased at once.

**Fix.** Each row is charged, small groups too, and a request asks about each partition once. States are charged for the id, and erased in slices.

**Cost.** Large requests are answered in parts, with `COORDINATOR_LOAD_IN_PROGRESS`. A mirror asks again for the rest.

**Test.** `one_step_describes_only_so_many_partitions_whether_or_not_they_have_a_state`, `states_are_charged_for_their_groups_id_and_erased_in_slices`.
