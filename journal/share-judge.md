# The judge of share groups comes before them

Tiering and the mirror arrived with dozens of losses, because only their authors' tests checked them. So [this checker](../testing/share-judge/README.md) was written first, by somebody who writes none of the feature.

## How it judges

| option | verdict |
|---|---|
| Record what stock consumers hand to their applications | They prefetch, acknowledge gaps by themselves, and hide when a lock began |
| Search for an order of the requests that a model accepts | Exponential in concurrent members and unknown outcomes, and a failure names no rule |
| **Rules for each offset, over spans of time** | Chosen: a history of 7,000 deliveries takes milliseconds, and a violation comes with its record's story. It misses what is wrong only by how two records' events combine |

Only the last was built. The member and the recorder do no I/O, so the planted faults go through the same requests and responses as a real broker's answers do.

The run against Kafka is not in CI, since Kafka's own races would fail it now and then.

## What it has been run on

| broker | runs | result |
|---|---|---|
| The sound model | 1,500 seeds | No violation |
| The model with one of 30 faults | Up to 5 seeds each | Each broke the rule that it was meant to |
| Kafka 4.4.0, one broker, members that keep their ids | 25 of 5 s | No violation, and no dead letter missing |
| Three brokers, two of them killed in turn, with DeleteRecords | 4, of about 7,000 deliveries each | No violation |
| One broker, with DeleteRecords | 26 | **5 broke `NoLoss` and `Lag`** |

**That stall is Kafka's.** Each time it was the partition whose start had been deleted, in the group that reads only what is committed and has dead letters. Nothing was delivered there for the 60 s that the driver waits.
In all four runs whose logs were kept, Kafka logged "The log start offset: N is not greater than the start offset: N" for that partition over 300,000 times, and for no other. Its cause was not traced further. So `--delete` is an option, which Hawser must pass.

Kafka's release of a reconnected member's records (KAFKA-21184) did not show in these runs.

## Wrong guesses

The first planted starvation only stopped rotating the partitions, and was not caught. The favoured partition never had a lasting backlog, so the other was not starved. The driver's load is as light, so `Fairness` has yet to be tried on a real broker under a backlog.
