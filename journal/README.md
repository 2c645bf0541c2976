# The journal

One entry for each key decision, written when it was made: the problem, the options with their numbers,
and the wrong guesses. Entries are not kept up to date. For how things are now, see [docs/](../docs/internals/architecture.md).

Each entry begins with its date and status: current, or superseded by another. A new entry also names the commands that
measured it and the commit of each design that was built, and keeps its raw results in `results/`, in a folder of its own name.
Entries from before commit c4956c3 use the project's older words: copy for replica, in-sync set for ISR, sync for fsync,
rot for corruption, round for group commit, and ledger for producer state.
The steps between `5c5b1b09` and `3b39e540` were not kept as commits, so the ids that entries give for them name no commit here.

## The shape

- [What we took from Kafka's design, and what we changed](what-we-took-from-kafka.md)
- [The pull protocol](pull-protocol.md)
- [A broker made of parts, with waits as plain data](broker-parts.md)
- [The controller made of parts, and a check for import circles](parts-and-circles.md)
- [How copies are laid out on a disk](storage-layout.md)
- [Telling a torn write from rot, and recovering in bounded time](disk-recovery.md)
- [Recovery is a table, and the journal ends in a mark](recovery-table.md)
- [The Kafka codec: a library, except where records pass](codec-library.md)
- [Formats that can evolve, and feature levels](formats.md)
- [One format, and a migration](migration.md)
- [A mirror that keeps offsets](mirror.md)
- [What a mirror compares, and what it may remove](mirror-difference.md)
- [What a mirror does where it cannot know](mirror-consent.md)
- [Tiered storage: one kind of object, with the manifest in its head](tiered-objects.md)
- [Tiered storage: one pointer in the metadata, and a log that starts on its disk](tiering-in-the-cores.md)
- [Whose store is it? A roll call of signs](store-ownership.md)
- [A restore leaves in doubt what it cannot prove whole](restores-in-doubt.md)
- [The Raft library, and voters that forget](raft-library.md)
- [The Raft library is `noraft`](noraft.md)
- [Changing the voters while the cluster runs](changing-voters.md)
- [When the controllers have lost decisions](salvage.md)
- [Every broker's disk keeps the metadata](metadata-on-every-disk.md)
- [Two disks of each broker keep the metadata, outside the journal](metadata-on-two-disks.md)
- [The metadata cannot fork](metadata-cannot-fork.md)
- [Damage is marked, and a read clears the mark](marks-of-damage.md)
- [Compaction takes one pass, however many keys there are](compaction-in-one-pass.md)
- [The log start offset is committed by the controller](log-start-offset.md)

## Faults

- [Failure detection](failure-detection.md)
- [One lease](one-lease.md)
- [A cluster is founded by one command](founding.md)
- [Links that stay broken between running brokers](broken-links.md)
- [Tunnels for blocked links](tunnels.md)
- [Who may lead](who-may-lead.md)
- [One rule for every restart](one-restart-rule.md)
- [When the last replica is corrupt](last-replica.md)
- [A second process with a live node's id](duplicate-ids.md)
- [Overload must not look like failure](overload.md)
- [Uptime: no wall clock deletes anything](uptime.md), which replaced [the first cluster time](cluster-time.md)
- [A shortage is not a disk's fault](shortages.md)
- [Bounding what one request can cost](bounded-requests.md)
- [The simulator](simulator.md)
- [The simulator cannot be made several times faster cheaply](simulator-speed.md)
- [The test run: side by side, and clusters last](test-run.md)
- [A second reading of the rewritten tests](rewritten-tests.md)
- [The simulator works out for itself what may be gone](what-may-be-gone.md)
- [The torture checker's own account of what may be gone](torture-lifetimes.md)
- [Fuzz targets that cannot rot](fuzzing.md)
- [The judge of share groups comes before them](share-judge.md)

## Moves

- [Moves: tail first, and paced by feedback](moves.md)
- [Sending producer state in pieces](jump-in-pieces.md)
- [The default replication factor, and getting back into every rack](replication-and-racks.md)
- [Moving 2 TB in the simulator](long-move.md)
- [Moves, drains, rebuilds and the bad day on separate machines](moves-nobody-feels.md)
- [Copying from every holder, within a window for each disk](copying.md)
- [One schedule for each device](device-schedule.md)
- [One budget for each device, and one for the cores](one-budget.md)
- [Backfill is paced by the kernel's round trips](link-pacing.md)
- [A machine's usual delay is no limit](usual-delay.md)
- [What limits a copy](what-limits-a-copy.md)
- [Placement, repair and balance](placement.md)
- [Balancing by traffic](balance-by-traffic.md)
- [What a peer, a tick and another broker's change cost](what-a-peer-costs.md)
- [One hand-over for every planned change of leader](hand-overs.md)
- [One gate for all moves](one-gate-for-moves.md)

## Groups, transactions and compaction

- [Coordinators run ahead of their logs](coordinators.md)
- [The coordinators write Kafka's records](coordinator-records.md)
- [How much a coordinator does in one step](coordinator-workload.md)
- [How long a group waits when its coordinator dies](coordinator-failover.md)
- [Markers that may be late, lost or repeated](transaction-markers.md)
- [Transactions in doubt are left to an operator](transactions-in-doubt.md)
- [Telling a late request from the next transaction's](late-requests.md)
- [Asking the connection whether its client still waits](abandoned-requests.md)
- [One rule for late requests](one-rule-for-late-requests.md)
- [Fewer barriers, and what plain use may be spared](late-requests-and-plain-use.md)
- [One state for each producer, and one function](producer-state-machine.md)
- [One place for what differs by client](client-profiles.md)
- [Compaction on which copies cannot disagree](compaction.md)
- [The members of share groups](share-membership.md)
- [Share groups: delivery, its state, and dead letters](share-delivery.md)
- [Guards against late requests that do no harm](late-requests-do-no-harm.md)
- [Share groups: attempts, bounded steps and stale leaders](share-attempts-and-work.md)
- [A forced promotion leaves in doubt what it cannot prove whole](promotions-in-doubt.md)

## Security

- [Logins, rights, and what TLS costs](security.md)
- [Listeners, tokens and certificates](listeners-and-tokens.md)
- [Settings at run time, and the audit log](dynamic-settings.md)
- [Passwords over HTTP, and guessing them](passwords-over-http.md)

## Speed and scale

- [The scorecard, and its first figures](scorecard.md)
- [Memory under floods](memory-floods.md)
- [The baseline](baseline.md)
- [How the benchmark measures](benchmark.md)
- [Speed against the targets](speed-against-the-targets.md)
- [Past performance](past-performance.md)
- [What closing the holes cost in speed](cost-of-the-fixes.md)
- [What the fixes of feature level 3 cost in speed](cost-of-level-3.md)
- [What the redesigns of feature level 4 cost in speed](cost-of-level-4.md)
- [Where a topic's codec is applied](topic-compression.md)
- [The controller with 1,000 brokers](controller-at-scale.md)
- [A failover in slices](failover-in-slices.md)
- [Runs on 150 and 500 machines](many-machines.md)
- [The fleet and Tidewater on separate machines](fleet-on-machines.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [The number, on six machines](the-number.md)
- [Tidewater whole](tidewater.md)
- [Where the time goes in Tidewater's shape, before the speed work](tidewaters-shape-before.md)
- [Twelve disks and many peers: shared journal threads, and rounds that follow the cores](tidewaters-shape.md)
- [Where the time goes in Tidewater's shape, after the speed work](tidewaters-shape-after.md)
- [Getting to 1.5 GB/s on separate machines](full-rate.md)
- [Twenty-four million producer entries](many-producers.md)
- [What a sequence number proves](producer-sequences.md)
- [Which batch is a retry, and whose producer it is](retries.md)
- [One admission queue, and one rule for slow or dead](admission.md)
- [Admission by what can be served](admission-by-connection.md)
- [Comparing replicas with each other](slow-replicas.md)
- [A quiet tenant beside a stampede of logins, and beside replaying readers](stampedes-and-replays.md)
- [A slow replica, against what the others show](slow-against-the-background.md)
- [Leaders by what a broker can take](leaders-by-capacity.md)
- [Pushing back on clients](pushing-back.md)
- [A retry storm, and taking turns on the link](retry-storm.md)
- [How a broker's work is dealt to threads](threads.md)
- [Network threads that come with the load](network-threads.md)
- [How long a round lasts](rounds.md)
- [Large appends skip the journal](writing-once.md)
- [A strained disk writes once, and sorts later](deferring.md)
- [The journal is the home of the data](log-structured.md)
- [Unsorted history is read in sweeps](sweeps.md)
- [Large runs are written once](large-runs.md)
- [A group commit keeps two fsyncs, on blocks that exist](two-fsyncs.md)
- [The path of bytes: what a group commit, a read and a checkpoint cost](path-of-bytes.md)
- [What limits a write, a pass of compaction and a read](what-limits-a-write.md)
- [Nothing starts without its space](space-grants.md)
- [What the machines allow, and where an event's time goes](ceiling.md)
- [One keyed hash for a batch's fingerprint](one-hash.md)
- [A slimmer step, the sleeps, and why a dense broker needs shards](slim-step.md)
- [Shards under one owner](shards.md)
- [One clock for a write](one-clock.md)
- [What a group commit costs a device, and a budget for each](one-device.md)
- [Group commits for each core](disks-per-core.md)
- [What remains of the wait and the cost](what-remains-of-wait-and-cost.md)
- [A large checkpoint writes only what has changed](checkpoints-in-chunks.md)
- [Sort only what pays](sorting-on-demand.md)
- [Blocks in place of batches, and what a batch costs without them](blocks.md)
- [Lean requests: the connection's task, Fetch, the archive and the build](lean-requests.md)
- [Hand-offs, system calls and memory](hand-offs.md)
- [The cluster's own bursts, two old stalls, and large brokers](bursts.md)
- [Cold reads of large batches](cold-reads.md)
- [The scale targets on one machine](scale-on-one-machine.md)

## Seeing

- [A console that asks only while somebody looks](console.md)
- [Counting who causes the load, and showing messages](usage.md)
- [Saying why a group lags, and why writes are slow](causes-of-lags-and-slow-writes.md)

## Operating

- [Quotas, and clients that mean harm](quotas.md)
- [The command line and the runbooks](operating.md)
- [A chart for production](the-chart.md)
- [Bounds on tenants' topics](topic-policy.md)
- [A manual for a buyer and an operator](the-manual.md)
- [What a stock client can meet now, and could not on `ea781db6`](new-refusals-of-level-6.md)

## Bugs, by what found them

- [Since the outside review of `ab53891`: a file for each bug](bugs/README.md)
- [The speed work, checked from outside](speed-work-check.md)
- [Tiering and the release, checked from outside](tiering-and-release-check.md)
- [The fixes to salvages and hand-overs, checked from outside](check-of-salvages-and-hand-overs.md)
- [Ages, markers and pacing, checked from outside](check-of-ages-and-markers.md)
- [The redesign of recovery, checked from outside](redesign-check.md)
- [The runbooks, run as they are printed](runbooks-as-printed.md)
- [A second reading of the checks that were eased or changed](eased-checks.md)
- [Feature level 5, checked from outside](check-of-level-5.md)
- [The tests that level 6 changed, read a second time](second-reading-of-level-6.md)
- [Feature level 6, tried by somebody who wrote none of it](check-of-level-6.md)
- [The speed work, share groups and the upgrade, tried by somebody who wrote none of them](check-of-share-groups-and-the-upgrade.md)
- [The last fixes, share groups and the late features, tried by somebody who wrote none of them](outside-tries-of-the-last-fixes.md)
- [The last check of feature level 6](last-check.md)
- [What the fixes of feature level 5 cost](cost-of-level-5.md)
- [What the fixes of feature level 7 cost](cost-of-level-7.md)
- [Past runs of the checks](past-verification.md)
- [Bugs found by the controller's own checks](bugs-controller-stories.md)
- [Bugs found by reading the code](bugs-review.md)
- [A second look at everything that deletes or forgets](bugs-hunt-deletion.md)
- [A second look at unclean elections, replica counts and node ids](bugs-hunt-unclean.md)
- [A second look at idempotent and transactional producers](bugs-hunt-producers.md)
- [A second look at what one client can do to a cluster](bugs-hunt-clients.md)
- [A second look at the controllers' quorum](bugs-hunt-quorum.md)
- [Bugs that the simulator found](bugs-simulator.md)
- [What stock clients and real Kafka showed](bugs-stock-clients.md)
- [Bugs found by storage's own tests](bugs-storage-tests.md)
- [Bugs found in the log-structured store](bugs-log-structured.md)
- [Bugs found by the torture harness](bugs-torture.md)
- [Bugs in the test suite itself](bugs-test-suite.md)

## Building old commits

Commit 2215a02, which holds two losing designs, does not compile as it stands: one pattern lacks a field. To build it:

    git worktree add ../losers 2215a02 && cd ../losers
    sed -i 's/RangeReply { request, chunk }/RangeReply { request, chunk, .. }/' crates/broker/src/stream/chase.rs
    cargo build --release -p hawser -p hawser-bench
