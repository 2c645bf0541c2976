# How the benchmark measures

Date: 2027-01-04. Status: current. First written with the code of commit e13bc2b.

**The problem.** The generator shares 32 cores with the cluster, must play 2,400 separate producers,
and must not flatter either system. Kafka's own perf test is one producer to a JVM, times from the
actual send, and checks nothing.

**Our own client, on a few epoll threads.** A stock client for each producer would cost thousands of
threads; that was reasoned, not tried. Ours takes 2 cores at 60,000 events a second and 3 at 180,000,
and its p99 lag is 1 to 4 ms, which is counted in every wait. It has its own batch codec, so that
Hawser's does not vouch for itself. Payloads follow from an event's identity, so that nothing is kept
for retries and readers can check every byte.

**Cross-check.** `testing/bench/cross-check.sh` gave one Kafka cluster 50,000 events a second from 16
producers with 50 ms of linger. We saw p50 27.6, p99 52.7 and p99.9 55.3 ms. Kafka's perf test saw 30,
55 to 56 and 58 to 63 in the 13 of its 16 reports that we kept.

**Bisection was a mistake.** The first search doubled the rate and then bisected. On the baseline it
met the limits at 117,000 after missing at 180,000 and at 127,000, and elections that those overloads
had caused were still going on in the later runs. Now it climbs by a tenth and stops at the first miss.

**Retention is short**, 15 s with 8 MiB segments, because a five-minute run would otherwise need some
160 GB. So both systems roll and delete far more often than they would in production.

**A wrong guess.** At the baseline, single disks were judged stalled for over a second while cores
were idle. We blamed the kernel's deadline scheduler, which may starve a write for 5 s, and online
discard. At 180,000 a second p99 was 35 ms with the scheduler off and 43 ms with discard off, and both
collapsed at 260,000. The plainer cause is that three copies written twice fill the one device.

## Where a search starts decides what it finds

We once reported 200,000 events a second against the baseline's 132,000 to 159,000. But our searches had begun at 200,000, and the baseline's
at 90,000, and the device slows after so many gigabytes whoever writes them. Begun together at 130,000, the two came out at 143,000 to 173,000 and
143,000 to 157,000. A short search on this device measures how long its fast spell lasts. Only the long runs tell the two apart.

## On separate machines

Added on 2027-01-05. Everything above kept seconds of data on one shared device, and so measured that device. [The figures](past-performance.md) now come from
a machine and a device for each broker, with nothing deleted. The raw ones are `results/log-structured/final-*.csv`, where the column `machines` names the set of VMs.

**Several generators, one topic.** A topic for each generator would have been simpler, but it changes the load: the standard load's batches would be four times
as large. Instead every generator runs the same command, and they exchange their digests and histograms, which add up. None instructs another.

**The readers are group members**, with a group for each generator, because the check of each producer's order lives in one process. To see the check of
committed offsets fail, we had the members commit half of each offset, and the run ended with an error.

**Cold reads are charged what the device can sustain.** 21 MB fit within two refills of the cap's bucket, so the clock alone would flatter them. Our first version
gave 195% of the bandwidth, for history that the broker still had in its own memory. Now only bytes that came from the device count. Kafka's largest partition gets 98% by this rule.

**Tuning Kafka further gained nothing that we could show.** The fleet at 66,000 a second on fast disks had a p99 of 102 and 90 ms over 120 s with the settings that we report.
In runs of 30 s it had 208 with Linux's default for dirty pages, 169 with two replica fetchers, 115 with four network and eight I/O threads, and 88 with two of each.
Held for 120 s, the last gave 126. A probe of 12 s also took the standard load to 240,000 at a p99 of 62, where 220,000 then missed over 120 s: short runs flatter Kafka too.

**What failed.** Eight runs of `d5e044f` gave no figures, because our start-up script had a port clash and wiped the brokers as they began. They were made again or replaced by runs of
the next commit. A few others were stopped or left unread when the time for the machines ran out.

**On one machine** the caps are those of control groups v1, set in the root group for each loop device, because v1 charges writeback to the root. We could not try v2's `io.max`: the machine had that controller on v1.
