# Copies are slow on a fast device that several brokers share

Open. It loses nothing. Six brokers shared a device that wrote 1.7 GB/s, on an overloaded machine. A move of 4.5 GB did not end in 20 s, twice, nor a rebuild of 1.9 GB in 15 s ([the runs](../usual-delay.md#the-runs)).

Those runs were not traced. In an earlier trace, governors took delays of 30 ms for a limit of 30 MB/s, and needed seven seconds to double it. [The niceness](copy-takes-scarce-cores.md) may have a part too.
`e9af6e4a` was not run beside them, so a regression is not ruled out. There is no test.
