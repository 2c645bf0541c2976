# The loss of one batch of `__consumer_offsets` killed a group's consumers, or left a partition unread

Status: fixed, other

Fixed. It takes an accepted loss. Found by the tester of the operator's tools, on `f8a60b92`.

**How it showed.** In a group of the consumer protocol, every member was told the epoch 0, and died of `INVALID_REQUEST`. If the lost batch was a member's departure, a partition had no reader for 304 s.

**Cause.** The group's epoch and its members' are separate records. With the group's lost, the coordinator went on below its members, and used their epochs again.

**Fix.** A coordinator that finds a member ahead of its group begins an epoch above all of them. Both of the tester's scripts hold.

**Test.** `a_group_whose_own_record_was_lost_goes_on_above_its_members_epochs`.
