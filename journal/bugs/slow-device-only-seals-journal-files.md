# On a slow device, the journal did little but seal its files

Status: fixed, other

Fixed, as far as we could reproduce it. A stall, by which the full CI of `f8a60b92` failed in `seeds::seed_2` and `sorting::the_power_fails_while_batches_are_sorted_moved_and_compacted`. Found by the outside review (K40).

**How it showed.** A partition with a full ISR took no new write for 30 s, and thousands were refused with `NOT_ENOUGH_REPLICAS`.

**Cause.** The histories show that the median write took 4 to 16 s. Torture's writers allow 1.5 s, and a leader refuses new batches while one that timed out is uncommitted: those were the refusals.

We capped the device under the trial's file systems at 400 writes a second, and traced a broker's system calls. An fsync took 0.3 s, so sealing a journal file took 2 s, while all writes waited. These tests set
`storage.journal_file_age` to 0.5 and 2 s, and a file's age ran from when its predecessor's sealing began. So each file was old as soon as it was open, even an empty one. In 7 s one disk sealed three files and made one group commit.

**Fix.** Waiting writes go ahead of sealing a file for its age, for ten times as long as the last sealing took, and at most 30 s. With the default age of 30 s nothing changes.

**Measured,** with the `sorting` test unchanged, and the device capped at 200 writes a second from when the nodes were ready after the last fault. Each is one run, on a busy machine.

| build | every partition took a write after | the test |
|---|---|---|
| `f8a60b92` | 8.7 s | failed: writes took up to 27 s, and stock producers were still waiting after 120 s |
| this fix | not recorded | passed |
| a draft of it, and up to 256 KiB taken behind a batch that has timed out | 16.3 s | every write was answered, and `verify` passed |

**Wrong guess.** That the refusals made the stall worse. Taking more only lengthened the queue, so the rule stays.

**What is left.** The failed runs recorded nothing about their device, so that it was slow is inferred from their histories, and from disks that took up to 3 s to open. With the cap of 200 also during the power failures,
`f8a60b92` and a draft of the fix both fail, with one replica in sync. A device can always be slow enough to fail these tests.

**Test.** `on_a_slow_device_writes_get_most_turns_and_old_files_are_still_sealed`. Before, 50 of 100 turns went to sealing.
