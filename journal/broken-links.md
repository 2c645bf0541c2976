# Links that stay broken between running brokers

Date: 2027-01-05. Status: current.

## The problem

Two brokers that both reach the controllers may fail to reach each other. Only a leader with a write waiting noticed that, and all that it could do was evict the follower.
So a leader could end up alone, an idle coordinator never finished loading, a move never ended, and markers never arrived.

## The options

| option | verdict |
|---|---|
| A leader that would fall under min ISR resigns instead | It cannot tell whether its successor is better off. If no broker reaches another, leadership goes round for ever |
| Send all traffic of a broken link through a third node | A broker that reaches no other would replicate through the controller |
| Brokers report broken links, and the controller decides | Built. It knows which holder reaches enough others, so leadership comes to rest, and the status can name the link |

Transaction messages are small, and harmless when repeated, so those alone go through the controller. It is the one node that both ends are known to reach.
While no controller answers, [they go through a third broker](bugs/broken-link-without-controllers.md).

None of these was measured. The reports are kept only in the active controller's memory, since every heartbeat repeats them.

## A wrong guess

We first let a doubtful holder take over only if its log ended in the same batch as the leader's. The first story failed: a leader that is cut off nearly always has a last write
that nobody else got. So it now remembers how far it had committed when it stopped leading, and the holder need only have that much.

We also took a later epoch for proof. But that epoch's leader may have been elected without some records, so only shared batches count now.

## What is left

A partition stays under min ISR if its only trusted holder is cut off, and no doubtful holder can be shown to have every committed record.
With one link down, the preferred leader still leads, and the partition stays under-replicated, although another leader might reach all replicas.
