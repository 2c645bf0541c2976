# A console that asks only while somebody looks

Date: 2027-01-04. Status: current. First written with the code of commit 388b348.

## The problem

The controller knew the state of every disk and move, but only a broker could ask it. Nobody knew the
cluster's traffic, or any group's lag: a coordinator has the offsets, and other brokers have the ends.
And the log of a failover said `broker changed state id=3 state=Fenced`, with no why and no what next.

## Where the figures come from

| option | |
|---|---|
| Traffic and end offsets ride on every heartbeat | Only reasoned about. History would outlive a dead broker, but every cluster would pay always, and end offsets change for every busy partition. |
| The browser, or the node, calls each broker's HTTP port | Only reasoned about. It needs every port to be reachable, and a second set of credentials between nodes. |
| **Questions over the links between nodes, on demand** | Chosen. They are already authenticated, and any node can ask, also a standby controller when no broker is left. |

Charts that start empty are of little use after an incident, so each broker notes a few counters once a
second and keeps five minutes of them. That is the whole cost while nobody looks.

We measured processor time by thread, over 15 s each, with 150 brokers of 12 disks in memory, 20,000 partitions and
1,600 records a second. The machine was busy with other work, and its drift is larger than most of the effects: compare
the first row with the last. Figures are milliseconds a second, and predate compression.

| who looks | the serving node | the active controller's state machine | a broker's survey thread | a whole broker |
|---|---|---|---|---|
| nobody | 3.3 | 43 | 0.11 | 16.6 |
| one browser | 13.4 | 46 | 0.18 | 17.7 |
| ten browsers | 17.3 | 48 | 0.19 | 19.3 |
| one, on the lag of two groups with 18,000 partitions each | 19.0 | 55 | 0.34 | 21.2 |
| nobody again | 4.5 | 52 | 0.15 | 21.7 |

A report took 14 ms and was 490 kB, every second. It is now compressed, once for all who ask, to about 115 kB.

Lag is summed by group and topic at the coordinator. Exporting both offsets of each partition and subtracting in
Prometheus would need no messages, but those two groups alone would be 54,000 series.

## One source for the log and the timeline

The controller names each event where it decides it, and counts the partition changes that follow. The
sentence goes to its text log, and into the metadata log, so the timeline outlives the controller. Changes that
no event caused, such as copies catching up, are summed until a second passes without one. Killing a rack of
15 brokers together with the active controller moved 2,028 leaders, and took one line.

## The page

Plain modules and a 56-line renderer, so that cargo alone builds it. No framework or chart library was tried:
either would have been a minified file in the repository, or a second build.

## What we got wrong

- **A dead broker looked like an outage before it died.** In the first screenshot, throughput halved for seconds
  *before* the kill: the broker's own history had died with it, unread. That is the price of asking on demand. We kept the
  design, and draw such seconds dotted.
- **Watching killed a broker.** A failed disk's counters start again, the once-a-second subtraction overflowed, and
  overflow is a panic. The unit tests, the simulator and the process tests all passed; the demo's first run found it.
- **A line for each event was still too many.** Each disk of a restarting broker is an event, and each let out the
  count of copies that had caught up so far. Arrivals are now summed too: 150 brokers start in two lines.
- **Tiles of a fixed size** left one broker of each rack on a row of its own, and doubled the map's height. The grid now follows the racks.
- **One stall flattened the latency chart** for five minutes. Its scale is now logarithmic.

## Not checked

The alert rules passed `promtool`, and they and all the dashboard's queries were run by Prometheus 2.42 against the demo. The
dashboard has not been opened in Grafana, and the console in no browser but Chromium.
