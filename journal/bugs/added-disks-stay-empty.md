# Disks that were added to filling brokers stayed empty

Status: fixed, other

Fixed. A stop, which broke promise P68. It came with [the fix for one added broker](one-added-broker-frees-no-full-disk.md). Found by a tester of that fix.

**How it showed.** One of three brokers had a full disk, and its replicas were behind. The other two were filling, and each was given a second disk, as `hawser status` advised. Nothing moved, the old disks filled, and all writes were refused.

**Cause.** No holder was moved off a filling disk while another replica of its partition was behind on a full one. That replica was to go first, but had nowhere to go.

**Fix.** Such a holder may move to another disk of its own broker (`controller/src/state_machine/relief.rs`). That leaves as many brokers with a holder as before, so the move ends.

**Cost.** None.

**Test.** `a_holder_moves_to_another_disk_of_its_broker_while_a_replica_is_behind_on_a_full_disk` fails without the fix.

**Review.** The tester's script passed on real processes with small file systems. Replicas moved to both added disks, and no write was refused in 90 s beside the full broker. Nothing else was tried.
