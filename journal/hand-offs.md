# Hand-offs, system calls and memory

2027-01-10. Current.

A commit passes the links between brokers four times. While network threads served those, each pass was a hand-off to a thread that sleeps, and that has hundreds of clients to serve first.
So the links now stay on the broker's thread until that is full without its clients. With two cores for each broker and 150,000 events a second, p50 / p99 fell from 21.6 / 68 ms to 11.7 / 34, in one quiet run each.
