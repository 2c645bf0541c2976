# `hawser controller add` advised a setting that would undo a change of address

Status: fixed, wrong answer

Found by a tester of the operator's tools.

**How it showed.** After a controller's address had been corrected in every node's file, the command printed a whole `controllers` line for those files, with the old address. So did `hawser controller remove`.

**Cause.** The line was made from the metadata, which keeps the old address.

**Fix.** The command names only the entry to add or take out.

**Cost.** The line can no longer be pasted whole.

**Test.** `grow_and_shrink` in `crates/hawser/tests/processes/controllers.rs` demanded the line. It now demands the new entry, and no other.

**Review.** By reading only: the test is stricter than before, when any `controllers` line passed. It checks neither the entry's address nor the advice of `hawser controller remove`, and did not before.
