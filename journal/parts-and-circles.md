# The controller made of parts, and a check for import circles

Date: 2027-01-05. Status: current.

## The problem

The controller's `StateMachine` had methods in 21 files, each with every field in reach, so no part of it could be built or
tested alone. `use` lines did not show the circles among those files, because a method call needs no import.

## The check

`cargo xtask tidy` parses each crate with `syn`, follows re-exports to the defining module, and counts `impl` blocks outside a type's
own module, and calls of their methods. Its first run, on 7b495db, printed 117 circles in 14 packages: 46 in the broker, 20 in the simulator, 12 in the
coordinator and 4 in the controller. It takes about a second.

It infers no types. The receiver of a call is taken to have every type that a parameter or field of its name has in the crate. So it misses a call on
the result of another call, and could report a circle that is not there. Integration tests and benches are not checked.

The rule allows a circle of a parent and its children, so it does not prevent one type's methods from being spread over all its children.
The controller had only four circles for that reason, and its `Quorum`, with methods in seven files, has none.

## The parts

Every decision is an edit of the pending image, whose fields are now private. Six parts keep more state than that: broker sessions, disks, replica progress, repair,
the balancer and the clocks. The rest are plain functions of the pending image.

The first version passed `&Settings` beside the pending image to every function. Keeping the settings in the pending image saved about a hundred lines.
The aim was for the crate to come out no longer, and that was missed: it grew by 256 lines without its new tests, mostly in accessors, assertions and
signatures that now name what they need.

The pending image asserts that each partition is sound before it is recorded, and that a rejected request changed nothing. One invariant
in a header is deliberately not asserted: that each move for rack spread improves it. The list of racks is refreshed only five times a second, so a
broker that restarts in another rack could make that false, and a false assertion would stop each controller in turn.

## No change of behaviour

`hawser-sim run` now prints a digest of every byte sent in a campaign, and of when it was sent.

| change | command | digest before and after |
|---|---|---|
| the controller's parts (b49605a) | `hawser-sim run --seeds 400` | `92f0f9eb7d0e6a3f` |
| the simulator's own circles (544d9e4) | `hawser-sim run --seeds 200` | `fe807a5bfaf2badd` |

Both were measured before the commits were rebased onto other work, so those commits print other digests. The 103 controller
stories, which cover drains and unclean elections, also sent identical messages before and after, by a temporary hash in their network.
