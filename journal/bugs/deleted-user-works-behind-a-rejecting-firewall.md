# A deleted user went on working behind a firewall that rejects connections, and at any cut-off node's console

Status: fixed, security

Fixed. Security (P44). Found by a review of the open bugs.

**How it showed.** Three of five brokers were cut off by resets. The deletion was acknowledged in 0.02 s, and a minute later the user still read and wrote. Over HTTP, any cut-off node served a revoked user without limit.

**Cause.** The controller took a refused connection for a broker's death. The HTTP port never looked at the lease.

**Fix.** [One lease](../one-lease.md).

**Tests.** `no_controller_says_that_a_password_is_changed_while_most_brokers_refuse_connections` replaces a test that demanded the bug. Also `a_node_that_is_out_of_touch_serves_only_the_admin_until_it_is_in_touch_again`.
