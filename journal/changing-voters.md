# Changing the voters while the cluster runs

Date: 2027-01-04. Status: current.

**Problem.** The voters were whatever `controllers` said at each start. One controller became three by a restart with a longer list,
which worked only because two empty disks looked like a lost majority and set off a [salvage](salvage.md). Nothing could shrink the set.

## How

1. `hawser controller add` and `remove` only mark a controller in the metadata as joining or leaving (`decider/controllers.rs`).
   Brokers learn the list, with its addresses, as they learn everything else. A standby refers a broker to the controllers that it knows.
2. Whichever controller is active brings Raft's membership in line, one committed step at a time (`quorum/voters.rs`): a learner, then
   joint consensus once the learner keeps up, then the new voters alone. So a change survives a failover with no state of its own.
3. The metadata then marks the controller as a voter, or drops it. It therefore always lists everyone who is in Raft's membership.

Keeping addresses in Raft's membership entries was only reasoned about. The library writes the last step by itself and has no room for
them, and brokers and a salvage need the list anyway.

## Voters that forget

The [guard](raft-library.md#the-guard) asks "the other voters", but a controller with an old or empty disk no longer knows who they are.

- Each report names the membership in its sender's log, and the guard goes by the furthest log. It also asks whoever has spoken to it.
- It does not end its survey while a witness proves that the log went further than any voter's that it has heard.
- A learner's log sets no floor. After a blackout it may be the longest, and a learner cannot be elected.
- A salvage needs the word of every controller that the salvaged metadata lists. Otherwise an emptied founder, whose file lists only
  itself, would take the metadata from a broker and put that in place of the sound logs of the voters that it has forgotten.
- A cluster is founded only by all the controllers in the list. A majority was enough before, and then new controllers that could
  not reach the old one might have founded their own.

**What it cannot catch.** A first start and a start with an emptied disk look the same, and a new cluster must form with no extra
command. So an emptied founder with an old file, cut off from every node that knows the cluster, founds another. The command prints the
line to put into each file for that reason.

## A leader does not remove itself

Found by reading the library: it lets no controller campaign whose last entry leaves it out. Going from two voters to one, a leader that
has written that entry and crashed has the longer log, so it refuses the other its vote, which the other still needs. A leader that is
leaving therefore hands over, and if it is elected during its own removal it commits nothing.

## Checks

`cargo test -p hawser-controller --test stories voters` tells the stories, and runs 100 seeds in which one to six voters change under
kills, cuts and lost disks. A third of the simulator's random runs have spare controllers and an operator who adds and removes at
random. `cargo test -p hawser --test processes controllers` takes real processes from one controller to five and back under writes.

The random story also passed once on seeds 100 to 2,099. We took six safeguards out in turn. Stories failed without the wait for a
learner, without asking whoever has spoken, and without the rule for founding. The story of the emptied founder did not notice a salvage
made without the others' word, and now does. No story failed when a leader that is leaving commits, or when the library is told of an
acknowledgement beyond the leader's own disk. [A later review](bugs-hunt-quorum.md) added a test for each.
