# An unforced promotion passed groups that it could not see

Status: fixed, lost data

Fixed. Testers hid a group from the mirror's user, and took another's coordinator down. Each lost its offsets.

**Cause.** ListGroups omits both kinds without an error, and a `__consumer_offsets` that could not be described passed for healthy.

**Fix.** Unless the user may describe the cluster and that topic, the mirror asks for the coordinators of sample names, which match `--groups` and reach every partition. Any refusal is an unknown.

**Cost.** A user with rights on single groups must name them in `--groups`, even if the source has no others: nothing shows that.

**Left.** A user who may describe `*` but not the cluster [cannot notice](group-denied-by-name-goes-unnoticed.md) a group that is denied to it by name.

**Test.** `groups_that_may_be_hidden_hold_up_the_promotion_unless_the_mirror_names_its_own`.
