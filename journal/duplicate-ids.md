# A second process with a live node's id

Date: 2027-01-04. Status: current.

The controller already refused a registration from another address while the first broker was heard. It never got that far on a real
cluster. Each node took a peer's address from the latest link that claimed its id, so the answers to the healthy broker's heartbeats
went to the second process. The healthy one was fenced as deaf, and the second was let in. With the same advertised address it was
taken for a restart at once. The simulator and the controller's stories have no addresses, so neither could see this.

- **Let the controller decide.** It would need a way to answer one process of two, and would have to make every restart wait for
  the session timeout, as Kafka does. It would do nothing for controllers.
- **Let the older process win.** A broker that wakes from a long pause would then end its rightful successor.
- **Ask the known address who is there** (`node/peers/identity.rs`). Each link names its process. A link from a process that is new to
  the receiver waits until a probe of the node's known address has been answered by that same process, refused, or ignored for 2 s.

We probe. A restart at the same address costs one round trip, the state machines are unchanged, and controllers are covered too.

Any node may turn a link away, but its idea of the address may be stale. So only the active controller's refusal ends a broker's
process. A controller's address is in the configuration, so any other controller's refusal ends a second one.

Since then, a process with other disks [no longer takes a silent broker's id at once](bugs/second-process-displaces-a-paused-broker.md).
