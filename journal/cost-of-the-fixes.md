# What closing the holes cost in speed

Date: 2027-01-04. Status: current.

The fixes between 1129887 and cbf4878 put two more passes over every record on the write path: a [fingerprint](producer-sequences.md)
where a batch is checked, and a [CRC-64](bugs-hunt-unclean.md) over each group commit. We expected to see them in the brokers' CPU.

    hawser-bench speed fleet --systems hawser --rate 60000 --seconds 15 --retention 600

The two commits took turns on one quiet 32-core machine, with default settings and nothing deleted. [Raw results](results/cost-of-the-fixes/fleet-60000.csv).

| | 1129887 | cbf4878 |
|---|---|---|
| ack p99, ms | 41.7, 18.7, 21.4 | 34.3, 17.7, 16.9 |
| cores, all nodes | 7.3, 6.1, 6.6 | 6.8, 6.0, 6.1 |

The difference is within the spread of the runs, so no cost shows at this rate. The runs were short, and say nothing of the highest
rate or of large batches, where a cost for each byte would show first. Neither was measured.
