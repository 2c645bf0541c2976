# A recovery forgot drains, an operator's placements, and that a standalone topic was to gain copies

Status: fixed, lost data

Fixed at feature level 5. Acknowledged changes were lost under "Healthy", but no record. Two testers found it apart.

**How it showed.** After the controllers had lost their disks, the balancer refilled a drained broker and moved placed partitions. A standalone node's topic stayed at one copy when brokers joined.

**Cause.** Those were *notes*, which only controllers keep.

**Fix.** Each such note now comes with a record, an *intent*, which brokers store, and from which a recovery makes the note again. Raising the feature level records those in force.
Every kind of note is matched in one place, which says why the others can be done without, so a new kind does not compile until it is.

**Cost.** About 20 bytes in the metadata for each partition that an operator has placed.

**Tests.** `emptied_controllers_keep_to_a_drain_and_to_what_an_operator_has_placed`, `the_records_of_the_notes_bring_back_all_that_was_asked_for`.
