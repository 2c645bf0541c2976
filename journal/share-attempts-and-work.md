# Share groups: attempts, bounded steps and stale leaders

Share groups held under random faults, and lost jobs in plain use. The simulator has no quotas or budgets, and its steps take no time, so it saw none of that.
No option below was timed. Those that lost were argued, and not built.

## An attempt is spent only on a record that was sent

| problem | option | verdict |
|---|---|---|
| Quotas | Give records only while the shared bucket has no debt | Plain consumers of the same user keep it in debt for good, so members would starve |
| | **Keep each connection's turn, and give it no records until then** | Chosen. The rate is that of a Fetch. The throttle time is capped, since a client that honours it delays its acknowledgements |
| Memory for answers | Give no records while the budget is overdrawn | It stops small jobs too, and a waiting fetch outlasts the check |
| | **Take the records out of the answer, and give them back** | Chosen. It is exact. The next fetch pauses, or the member would spin |
| Compacted batches | Never divide one | Its last attempt could not go alone, an exact limit would be broken, and gaps would still get letters |
| | **List its gaps off the broker's thread** | Chosen, since dead letters needed such chores anyway |
| Repeated acknowledgements | Let any acknowledgement of a finished record succeed | A member whose lock has ended would be told that its acceptance counted, though the job got a letter. Kafka refuses it too. It does not help a release |
| | **Remember those that were left open** | Chosen. The judge allows exactly that repetition |

## A step is bounded

A counter of reviews and turns ends a step's share work, and a timer goes on. Requests are not rationed: one costs as much as its session has partitions, which the limit on places bounds.
Pools have no fixed parts. A tenant may grow while it holds less than is free, so a newcomer always finds room, and nothing has to be taken back.

`testing/sim/tests/steps.rs` counts the bytes that a step allocates, at sizes n and 4n. Counting allocations would have missed the quadratic fetch, whose list only grew.

## No leader goes by stale state

| option | verdict |
|---|---|
| The coordinator tells leaders of a reset | The message can be lost, and it does nothing for a new coordinator |
| Every queue syncs every few seconds | 100,000 idle queues would send 30,000 syncs a second |
| **Queues with locks or letters do, and the others when they are fetched from** | Chosen. A fetch walks its partitions anyway |
| A leader waits until it has the coordinator's metadata | With the controllers down, one missed entry of any kind would stop its groups |
| **A sync names its configs, and is refused if they are older and laxer** | Chosen. They are those from before its oldest unconfirmed change, or a later sync would carry that change in |
| Ask the controller before a start is stored | It would also cover a coordinator that is cut off, but no group could start without controllers |
