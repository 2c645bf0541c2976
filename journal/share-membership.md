# The members of share groups

Date: 2027-01-10. Status: current.

## The problem

A share group's partition may have several members, and no member ever has to give one up. The coordinator must still survive its own move
without disturbing anybody, and say where a group starts in a partition that was added later.

## Options

**The records in the log.** Kafka keeps a target and a current assignment for each member, so each epoch costs a write for each member.
Those exist to order revocations, and here there are none. So Hawser has two types of its own: one for the group's epoch and topics, and one for each member.
The assignor returns its own result unchanged, so a new coordinator moves nothing. The cost is that Kafka's formatters cannot print these records.

**How many members a partition gets.** Giving every member every partition balances perfectly, but each member then needs a session with every broker, and each fetch looks at every partition.
As in Kafka, a partition gets as few members as leave none idle: the members divided by the partitions, rounded up. Within that, members keep what they had.

**A partition that is added later.** With `share.auto.offset.reset=latest`, whatever is written to it before the first fetch would be skipped.
So the group's record says how many partitions each topic had at the first subscription, and any other is read from its first record.

**The size of a group.** Kafka's default is 200 members. A queue of slow jobs wants more workers, and a change of the group costs fewer writes here, so the default is 1,000.

## The switch

`broker.share_groups` keeps every share request unadvertised and refused. Clients take an advertised request for a working feature, so half of one is worse than none.
They also need feature level 6, since an older coordinator cannot read the records. A broker that does not know the level yet advertises them, since a client asks only once for each connection.

Group configs can be set before the group exists, as in Kafka, since the first member's fetch already goes by them. A value that was stored under wider bounds counts as the nearest bound.

## Not measured

The coordinator's time for a group of 1,000 members that all come and go.
