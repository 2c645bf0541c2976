# Who may lead

Date: 2027-01-04. Status: current. First written with the code of commit 600f618.
Measured with `hawser-model-check`, as given below.

**Problem.** Fast failover drops copies from the in-sync set on mere suspicion. When a rack loses power,
three brokers die milliseconds apart. If each death shrank the set, only the last could ever lead again,
and its disk might be the one that does not come back. And a disk that does come back may be an older
image of itself.

**Choice.** Keep two things apart: *keeping up*, and *having been given every committed record*. The
second makes a member a **holder**, and commit waits for every holder. The controller may take away the
first whenever it likes. Only the leader gives up the second, while enough others follow it.

The leader is, in this order (`crates/controller/src/rules/election.rs`):

1. An in-sync or eligible holder that kept running or stopped cleanly. Clean means that the disk's
   shutdown mark names the last run that attached it. Healthy ones come before stalled, full or stopping ones.
2. Otherwise any replica that reaches a [commit bound](#witnesses).
3. Otherwise the doubtful holder that has come furthest (epoch, then length), once every holder that is
   not known to be gone has reported. It must not be short of any commit that a [witness](#witnesses) knew of.
   A complete replica that is no holder, but whose log extends that one's, leads in its place.
   Two reports suffice only after `controller.comparison_wait`, which is unset by default.
4. Otherwise nobody, and `hawser status` says for whom the partition waits.

Gone means a replaced disk, or a disk or broker that an operator has removed. At first any failed disk was gone, and then one whose broker
still ran after 5 s, and two reports sufficed after 30 s. [Each of those lost records](bugs/old-disks-lead-without-the-intact-one.md).

A winner that was not compared with every holder [skips offsets](bugs/offsets-refilled-after-a-crash.md). The skip is made of empty batches, because
every part of the system already knows those from compaction. We thought that every client did too, but [two do not](bugs/skip-stops-consumers.md). Only reasoned about: a hole in the log, which would have
needed a new case in the tail, the catalog, backfill and the fetch; and copying a returning replica's records into the skip, which would show
one reader a record where another had been shown none.

A disk that opens behind its noted position, or admits to damage, holds nothing. Positions are noted every 2 s.
A replica that has only lost the records of uncommitted batches stays a holder, and counts again once [the others have supplied them](bugs/damaged-replicas-do-not-repair-one-another.md).

Only reasoned about: trusting any restarted copy, since we sync before we acknowledge (one old disk
then loses records, as the model shows). Waiting for every holder means that one dead machine blocks a cluster's restart
until an operator removes it. We avoided that at first, and now accept it.

## Witnesses

Two disks fail under brokers that live on, and the third is put back by a second. It used to lead alone, though two running
brokers knew better. Now a broker whose disk fails tells the controller what each copy on it knew to be committed. The furthest
such position is the partition's **floor**. It is recorded in the change that gives the disk up, so it outlives the witness and
the controller, and costs no write of its own. A running copy that is behind may not lead, but says the same when there is no
leader, and a comparison waits for it. If every holder that has reported is short of that, [it becomes the floor too](bugs/commit-forgotten-with-its-witness.md). A copy that is short does not lead, `hawser status` gives both offsets, and an unclean
election clears the floor.

A sound holder has every commit, so no witness can bar it. That is why the floor is what was *committed*, and not what the witness
*had*: followers often have records that a leader's disk never got. The model finds a sound copy barred by that.

The same report gives a **commit bound**: the last batch that can have been committed. For a leader that is its high watermark, and for a follower its log end.
Nothing commits without a holder, so the bound stands until that holder is released or its disk is opened again. A replica that has that very batch has every record,
and leads without waiting for anybody.

The price is that followers hear of a commit up to 50 ms after the producer. We first thought that too short to matter. But with many
partitions, some quiet one has its only lost write in that moment. A disk goes back as a whole, so one doubtful copy that is short
of its floor now discredits every doubtful copy on its disk (`crates/controller/src/state_machine/old_disks.rs`). One that was
already let go proves nothing, since it may simply have fallen behind. The short copy is let go with the rest, so
[its evidence is used once](bugs-simulator.md).

Only reasoned about: keeping the testimony in the controller's memory, as candidacies are (lost if the witness restarts, and a new
controller could elect before it is repeated); and telling followers of a commit before the producer (a round trip on every write).

The simulator now puts disks back while their peers fail, which about one seed in 17 reaches. With the floor ignored, two of its
first 161 seeds failed.

## Exactly what cannot be caught

Call a disk *quietly old* if it was put back to an earlier state that is not behind its noted position:
it lost the last 2 s or so, or what was written while no controller was active. A disk that lies about
its syncs is the same thing.

Acknowledged records are lost without an operator's word only when no trusted holder can be reached, **every holder is quietly old, replaced or
known to be old**, and no witness shows that. Their offsets are used again only if every holder that is left is quietly old, and none was replaced.

Each takes two bad disks of one partition, unless the topic asked for one copy or for
`min.insync.replicas=1`. Any number of emptied disks, with no quietly old one, never gives a wrong
leader. A copy that returns and knows that more was committed stops, keeps its bytes and is shown by `hawser status`.

## An unclean election of a copy with gaps

A check by hand found this. The only copy left had jumped to the tail, and had not backfilled. `hawser elect-unclean` said that nothing
before the end was lost, when 298,000 of 300,010 records were. Readers failed at the gap, and no follower could ever become complete,
so the partition never took a write again.

A candidate now reports its gaps, and the operator is told of them. The election marks them as *written off*, and the leader fills them
with nothing, as if compaction had dropped their records. The mark now lists [exactly those gaps](last-replica.md), so corruption that comes later is
repaired as usual. A copy with gaps is also chosen over a complete one that has fewer records.

Only reasoned about: moving the log's start past the last gap. That is simpler, but one rotten batch near the end would cost the whole log.

## The model check

`testing/model-check` tries every order of events for one partition on three brokers. It calls the real
election, proposal, move and commit functions; logs and messages are modelled. It checks that no
acknowledged record is dropped while a holder's disk has it, open or not, and that no offset is acknowledged with two records, unless every holder's disk
went back. It also checks that two disks had each record, and that no witness bars a sound holder. "Early" images are those from before the first write.

| writes | last epoch | restarts | bad disks | move | states | run |
|---|---|---|---|---|---|---|
| 2 | 2 | 1 | none | | 896,000 | in the tests |
| 1 | 2 | 1 | one old | | 1,420,000 | in the tests, also with a move |
| 1 | 2 | 1 | two lost | yes | 632,000 | in the tests |
| 1 | 2 | 1 | two old, early | | 2.0 million | in the tests |
| 2 | 2 | 0 | one old, early, and two lost | | 3.6 million | in the tests |
| 1 | 2 | 0 | one old, early, and two that fail under living brokers | | 4.4 million | in the tests |
| 2 | 2 | 0 | none, but controllers restored from an early backup; min ISR 1 and 2 (offsets only) | | 4.1 and 4.3 million | in the tests |
| 1 | 2 | 1 | two old | | 6.9 million | once |
| 2 | 2 | 0 | two old, early, with `comparison_wait` (offsets only) | | 4.5 million | once |
| 2 | 4 | 3 | none | | 19 million | once, before witnesses and skips |
| 2 | 3 | 1 | one old | | 32 million | the same |
| 2 | 3 | 1 | one old | yes | 22 million | the same |

No promise was broken. Beside failed disks, an old one must lose nothing that their brokers knew to be committed, even once they are removed.

It has teeth. The tests leave out sixteen rules in turn, and each gives a counterexample. Two more need
wider bounds and were run once: comparing by length alone (found after 14 million states), and followers
not recording the epoch that they follow (22 million).

    cargo run --release -p hawser-model-check -- --restarts 1 --weakness compare-by-length-alone

The first model kept each leader's whole stale view and its open proposal, and did not finish the
smallest case in 100 s. Keeping only what a stale leader waits for, and granting a proposal in the step
that makes it, brought that to 2 million states and 8 s; clearing what can no longer matter, to 851,000.

With restored controllers it makes two assumptions, without which it finds [what is still open](bugs/removed-rival-replaced-uncommitted-batches.md).

**What it missed.** Random stories of the controller found that a leader on an ailing disk could admit a
follower, release the other holders on the strength of the two, and be demoted in the same change. No
promise was broken, but a good holder was given up for a bad one. Such a leader now releases nobody.
The model has no ailing disks.
