# Where the time goes at full size

2027-01-10. Current.

## The questions

One machine cannot carry Tidewater's 4.5 GB/s of replicas, so only separate machines can answer these:

1. At 1.5 GB/s on the fewest brokers that the target allows, 50 of four cores, what do the machines spend their time on, and what is the least that they could need?
2. Which brokers are the slowest, and why?
3. What breaks first under more load, a slow disk, moves and deaths?
