# Tidewater whole

2027-01-10. Current.

## The questions

One machine cannot carry 4.5 GB/s of replicas, so only separate machines can answer these:

1. On six brokers of four cores, how large a share of Tidewater does one broker carry within 100 ms, through the bad day? That gives the fewest brokers.
2. Do that many carry 1.5 GB/s for ten minutes within a p99 of 100 ms, with no partition stalled for over 3 s, while replicas move, a disk is slow, a disk dies, a broker loses power and every producer reconnects?
3. How long is it until there are three replicas again?
