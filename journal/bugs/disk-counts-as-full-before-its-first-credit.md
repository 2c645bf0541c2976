# A disk that has just been opened can count as full for two seconds

Status: fixed, other

It cost time, and the metadata showed an empty disk as full meanwhile. No loss or wrong answer to a client was seen.

**Reproduction.** On `3276b305`, with `SIM_SEED` 85, 258, 266 or 353, which are 4 of the first 400:

    SIM_SEED=85 SIM_LOG=debug cargo test --workspace --test stories a_new_replica_that_has_been -- --nocapture

Just after broker 4 restarts, the log has `metadata: broker 4 #6 Live fbcdde13b6fee79a:Full`, for a disk with a terabyte free. `a_replica_with_a_gap_that_is_ahead…` shows it at the same seeds.

**Cause.** `Credit::granted_bytes` is 0 until the first `Completion::Credit`, which the journal queue sends after the disk has opened. `Disks::attachable` does not wait for that.
If a leader's feed comes first, `Credit::draw` finds the credit overdrawn. The follower drops the step, and the disk rests for `LEAST_REST`, although the grant follows within a millisecond.
By reading, a write to a leader on that disk would be refused in the same way.

**Why the stories then fail.** They need broker 4 to jump to offset 8 and store the next records, which every holder then loses. It rests while those are written, and jumps past them.
`Sim::on_disk` gives only the end of its log, so the staging goes on, although no disk has those records any more. The product acts rightly from there:

- In the first story the partition waits, and the plan of the unclean election says that records from offset 8 on are lost. The check that fails, `committed both`, looks like a fork.
  But the second entry is the batch that fills the skip. The story had allowed a loss only from offset 11. No record gets a used offset.
- In the second, broker 4 knows of a commit that no replica has. So the partition stays offline for an operator, where the story expects a leader.

**Fix.** The first credit comes along with the opened disk, in `Recovered::credit_bytes`. To wait for `Completion::Credit` would have put off every attach.

**Tests.** `a_disk_opens_with_its_credit`. The broker's fixtures no longer send a `Completion::Credit`, so each of their tests that writes needs the fix. The stories pass at the four seeds.
