# The test run: side by side, and clusters last

Date: 2027-01-10. Status: current.

**Problem.** CI took 35 minutes. `cargo test` runs one test binary after another, so most cores were idle while each binary's longest test ended.
Yet it also [starved its own clusters](bugs/six-torture-tests-stall-on-a-starved-machine.md): the upgrade's test compiled a whole release beside ten torture runs, each of those compiled its Java client, and franz-go's suite compiled itself.

**Decision.** cargo-nextest runs every test in a process of its own, in three stages:

1. Installing, the lints and the build, side by side.
2. The next release's build, beside the simulator and then the tests without a cluster. These fill every core, and none depends on a quick disk.
3. After a `syncfs`, the tests with clusters. No more fault tests run at once than before, one for three cores, and the other cluster tests fill in beside them.

| option | why not |
|---|---|
| One stage for all tests | The model checks and the simulator's stories take every core, and fault tests would take that for a stall |
| Clusters' folders in memory | Quicker, but an fsync would cost nothing, and that eases the tests |
| `cargo install cargo-nextest` | It needs no `micromamba`, but compiles on every new machine. conda-forge's build installs in seconds, and CI needs `micromamba` for MinIO anyway |
| A gate in the dev profile, as `quick` was | Everything is then compiled twice. `--profile dev` is still there |
| Admitting tests by the machine's pressure | nextest would count the wait as the test's time, and two runs would not be alike |

**Measured,** in the dev profile, six tests at a time on 11 shared cores, with the clusters in memory. CPU is that of the test and all that it started.

| tests | run, of all | their seconds | their CPU seconds | the longest |
|---|---|---|---|---|
| Torture | 19 of 95, most of the long ones | 901 | 1,188 | 168 s. A random seed takes 1.6 to 2.6 cores, and most stories about one |
| The broker as processes | 329 of 377 | 2,649 | 532 | 71 s |
| Stock clients | 111 of 176 | 1,692 | 1,376 | 141 s. Those beside Kafka take 1 to 2.6 cores |
| Known bugs | 13 of 13 | 249 | 33 | 120 s |

The slots follow from that: 32 cores get eight random seeds or ten stories, and beside them 16 light tests or eight with Kafka. That should take about seven minutes, after the test of 50 brokers, which runs alone.
These runs did not show how a real disk bears that. If fault tests stall, lower `--slots` first: the fault tests keep their share, and the others get fewer.

**Wrong guess.** That the cores in use say how many tests fit. Thirteen tests used about nine cores, but had 45 threads waiting for one.

One of the fuzzer tests starts a real broker, although `quick` was said to start none. It now runs with the clusters.

**What relied on one process.** Torture's `Slot` and the known bugs' `Turn` limit the runs of one process. They still serve plain `cargo test`, and nextest's group `faults` does their job here.
The count of kept torture failures was a static, and now counts the run's folders. Ports were already shared out by file locks.

**Still compiled among the clusters.** The 32 lines of C that shift a node's clock, once for each torture run.

**The first full run,** in a fresh clone on 32 cores, took 1,125 s: 212 to build, 286 for the seeds and the tests without a cluster, and 622 for those with clusters. Three failing tests each waited 180 s at its end. The load average passed 100 among the clusters.
