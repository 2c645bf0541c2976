# A look that had begun for one mirror changed the next mirror of that name

Status: fixed, wrong answer

Fixed. It was a lead from [a starting broker's old snapshot](starting-broker-goes-by-old-users.md).

**How it showed.** A mirror was deleted and created anew from another source, while its first source was slow to answer. A topic of the first source then appeared in the new mirror, and held up its promotion.

**Cause.** A look goes by the metadata from its beginning, and the controller knows a mirror only by its name. By reading, rights could come the same way, also from a broker that was starting or had been paused, until the next look.

**Fix.** Before it asks for topics, configs or rights, the broker catches up with the controller. It drops the change if the mirror, its own registration or, for rights, the copied ones are not what the look began with.

**Cost.** One more round trip for each such change. A pause between that and the request still gets an old change through; only a new field in the request would stop that.

**Test.** `a_look_at_a_slow_source_changes_nothing_for_the_next_mirror_of_that_name`. The starting and the paused broker have none.
