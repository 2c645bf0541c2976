# Counting who causes the load, and showing messages

2027-01-08. Current.

**The problem.** A team that tried Hawser wrote 1 MB/s as `rogue-batch-job`, and found that name in no metric, log or page. So quotas existed, and nobody could tell whom to limit.

## Where to count

| option | for | against |
|---|---|---|
| In the broker's state machine | It knows each topic's name | That thread is the bottleneck ([slim-step.md](slim-step.md)) |
| In each connection, swept now and then | No shared lock | The sweep visits every idle connection, and a closed one must hand its counts over |
| **One ledger in 16 pages, which connections add to** | An idle connection costs nothing, and a closed one needs no care | A hash and a lock for each request |

Only the third was built. The ledger is emptied every five seconds, so nothing has to be forgotten by age, and names are resolved and grouped only then, or when somebody asks.
When a page is full, new entries lose first their client and then their user and topic. A sketch of heavy hitters would keep more of the tail, but a noisy client is the likeliest to be entered early in each period anyway.
Its cost on the hot path was not timed by itself.

Client ids are not labels of any metric: clients choose them, and a fleet has one for each truck.

## Messages in the console

Any node serves the console, and a controller has no records. The console could have been a Kafka client of the leader, but it does not have its visitor's password after a SCRAM login.
So it checks the visitor's right itself, and asks the leader over the peer port, which makes an ordinary Fetch of its own broker. There is no second read path, and tiered or mirrored records need no case of their own.
The question names one of three subjects. Passing any Kafka request would have been less code, and would have let a status query write.
