# A nearly empty coordinator refused everybody as full

Status: fixed, other

Fixed. A stall. The review's coordinators 5.

**How it showed.** One member repeated its SyncGroup, with assignments that were ignored. Other groups could then neither join nor commit.

**Cause.** Each request's bytes were added to its group's account, whether or not they were kept. A transactional commit was charged in full.

**Fix.** A request is charged only for what its group would grow by, and a group is measured again before its account can be an eighth too high. The first open transaction that moves an offset is charged only for
the growth of its metadata.

**Cost.** While transactions are open, offsets can take twice what the budget admits.

**Tests.** `requests_that_leave_nothing_behind_take_no_memory` and `a_transaction_can_move_an_offset_however_full_its_coordinator_is`. Seen to fail with the fix switched off. The review's scripts for this bug, which failed before, pass.

**Review.** Read only. Nothing was found.
