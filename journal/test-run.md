# The test run: side by side, and clusters last

Date: 2027-01-10. Status: current.

**Problem.** CI took 35 minutes. `cargo test` runs one test binary after another, so most cores were idle while each binary's longest test ended.
Yet it also [starved its own clusters](bugs/six-torture-tests-stall-on-a-starved-machine.md): the upgrade's test compiled a whole release beside ten torture runs, each of those compiled its Java client, and franz-go's suite compiled itself.

**Decision.** cargo-nextest runs every test in a process of its own, in three stages:

1. Installing, the lints and the build, side by side.
2. The next release's build, beside the simulator and then the tests without a cluster. These fill every core, and none depends on a quick disk.
3. After a `syncfs`, the tests with clusters. As many fault tests run at once as before, one for three cores, and the other cluster tests fill in beside them.

| option | why not |
|---|---|
| One stage for all tests | The model checks and the simulator's stories take every core, and fault tests would take that for a stall |
| Clusters' folders in memory | Quicker, but an fsync would cost nothing, and that eases the tests |
| `cargo install cargo-nextest` | It needs no `micromamba`, but compiles on every new machine. conda-forge's build installs in seconds, and CI needs `micromamba` for MinIO anyway |
| A gate in the dev profile, as `quick` was | Everything is then compiled twice. `--profile dev` is still there |
| Admitting tests by the machine's pressure | nextest would count the wait as the test's time, and two runs would not be alike |

**What relied on one process.** Torture's `Slot` and the known bugs' `Turn` limit the runs of one process. They still serve plain `cargo test`, and nextest's group `faults` does their job here.
The count of kept torture failures was a static, and now counts the run's folders. Ports were already shared out by file locks.

**Still compiled among the clusters.** The 32 lines of C that shift a node's clock, once for each torture run.
