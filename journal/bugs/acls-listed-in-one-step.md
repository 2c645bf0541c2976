# Listing all ACLs held up writes for one long step

Status: fixed, other

Fixed. A stall. A part of the review's R21.

**How it showed.** In a test, the longest step of a DescribeAcls grew in proportion to the ACLs that exist, whatever its filter.

**Cause.** It copied and sorted them all at once.

**Fix.** It keeps the ACLs as they were when it began, which costs nothing, and looks at 1,000 in each step. The answer is the same as before.

**Cost.** A millisecond for every 1,000 ACLs. The answer is still encoded at once.

**Tests.** `all_acls_are_listed_in_slices` was an expected failure. Also `a_listing_can_go_on_after_any_acl`.

**Review.** Read with a last slice that is exactly full, and with ACLs that change meanwhile in mind. Nothing was found.
