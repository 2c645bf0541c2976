# The fleet and Tidewater on separate machines

2027-01-08. Current.

## The questions

On one machine all brokers share one device. The highest fleet rate within 100 ms is [80,000 there, and Kafka's 80,000 to 100,000](speed-against-the-targets.md), which measures that device.
Tidewater's 4.5 GB/s of replicas are ten times what it takes. So only separate machines can answer these:

1. With a machine and a device for each of six brokers, what is the highest rate of each system, on fast disks and on cloud volumes?
2. Do 50 brokers of four cores carry Tidewater whole, through moves and faults? Six of them rehearse their share first.
