# Consumers with a rack read nothing while the controllers were down

Status: fixed, other

Fixed. A stall. The review's replication 3.

**How it showed.** With no controller quorum, writes were acknowledged, and a consumer in a follower's rack got none of them.

**Cause.** The leader sent the consumer to any in-sync follower in its rack. The follower refused, because it could reach no controller, or had a gap, or had never reached the leader.

**Fix.** The leader sends a consumer only to a follower that has reported a complete log in this epoch, and to none while it cannot reach a controller itself.

**Cost.** Reads cross racks while the controllers are down.

**Tests.** `without_controllers_the_leader_itself_serves_a_consumer_from_another_rack` and `a_consumer_is_not_sent_to_a_follower_that_does_not_follow`. Both fail without the fix.

**Review.** Read only.
