# A copy of a cluster whose brokers were replaced deleted the original's objects

Status: fixed, lost data

**Found by.** The second tester of [the roll call](../store-ownership.md).

**How it showed.** A rehearsal added brokers 4 to 6 and removed 1 to 3. It then deleted the objects of its running original. Also, a copy's status blamed its store, and advised the step that makes it an owner.

**Cause.** A broker whose id was new to the store passed for a founder. And the original removed the copy's signs, so the copy reached no verdict.

**Fix.** Empty disks have no vote if their cluster was in the store before them. An heir removes no sign of a copy's.

**Cost.** A cluster that loses all its brokers before any new one has joined needs the operator's word. Brokers that joined a copy under `f8a60b92` still pass for originals.

**Tests.** `a_copy_whose_brokers_are_replaced_by_new_ones_deletes_no_object`, `an_original_leaves_the_signs_by_which_its_copy_knows_itself`.
