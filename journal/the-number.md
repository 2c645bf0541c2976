# The number, on six machines

2027-01-10. Current.

## The questions

On one machine all brokers share a device and the generator's cores, so only separate machines can answer these:

1. What is the highest rate that six brokers of four cores hold within a p99 of 100 ms, with retention deleting, on fast disks and on cloud volumes? How does it compare with `ea781db6`'s and Kafka's?
2. What limits a broker at that rate?
3. What does it cost to span three zones, 2 ms apart, and to lose one?
