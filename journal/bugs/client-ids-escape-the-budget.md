# Client ids escaped a coordinator's memory budget

Status: fixed, other

Fixed. A crash. The review's coordinators 9.

**How it showed.** Members joined under a short client id and then sent a long one. The group held 122 MiB, where 64 is the limit.

**Cause.** A later heartbeat was charged only for its subscription.

**Fix.** Every request is charged for what its member would grow by.

**Cost.** None.

**Tests.** `a_later_heartbeat_is_charged_for_its_client_id`. Seen to fail with the fix switched off. The review's scripts for this bug, which failed before, pass.

**Review.** Read only. Nothing was found.
