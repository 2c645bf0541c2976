# Failure detection

Date: 2027-01-04. Status: current, but followers are now judged as [admission.md](admission.md) says. First written with the code of commit 600f618.
The command lines behind its figures were not recorded.

**Problem.** Writes should resume within a second of a kill and three of a pause, and a busy cluster
should not flap. Kafka waits out a 9 s session either way.

**Choice.** Make a wrong suspicion cheap, then suspect quickly. Suspicion only demotes a copy from in
sync to eligible ([who may lead](who-may-lead.md)), so it costs a failover and never a copy.

| evidence | who sees it | verdict |
|---|---|---|
| connection reset, and a new one refused | controller | fenced at once |
| a disk fails, fills or stalls | its broker, in a heartbeat sent at once | that disk's leaders move |
| no heartbeat (they come every 200 ms) | controller | fenced after 1.2 s; up to 1.9 s if it is often late |
| heartbeats that say "I hear no answer" | controller | after 0.6 s they no longer count as heartbeats |
| a follower trails, [with no backlog to excuse it](overload.md) | its leader | proposed out of the in-sync set |

- **What is normal.** A broker is allowed twice its worst gap of the last minute, within those bounds. A
  phi-accrual detector was only reasoned about: pauses are rare outliers, which a mean and a variance hide.
- **Hysteresis.** A fenced broker must be heard steadily for 0.3 s. That doubles with each relapse, up to 4.8 s.
- **Our own pauses.** The controller's clock stands still whenever it is stepped late. A new controller
  gives everyone a full timeout.
- **Our own isolation.** Brokers that get no answer call the standbys. If most do, and the active one has
  lost most too, it hands over instead of fencing the cluster. It also does for a single broker, [if writes stop without it](bugs/active-controller-misses-a-needed-broker.md).

**A wrong guess.** The protocol began without the "I hear no answer" field: a deaf broker was to be
noticed by the metadata that it fails to apply. But an idle cluster sends none, so the field was added
before that was built. Its first form counted a broker that woke from a pause as deaf for one more
heartbeat; it is now excused the time in which it asked nothing.

Simulated time from the fault until the new leader is committed, 100 seeds each:

| | least | median | most |
|---|---|---|---|
| broker paused, or cannot send | 1.10 s | 1.21 s | 1.30 s |
| broker cannot receive | 1.70 s | 1.80 s | 1.90 s |

These are the controller's share. What a client sees is measured by the benchmark.

**What failed.** With 150 real brokers on a starved machine, the rule for our own isolation passed the
lead round every 3 s, for 216 terms: the brokers looked cut off to every controller, and each takeover
gave them more to do. A controller that has given way now does not ask for its place back for a minute.
