# A second look at unclean elections, replica counts and node ids

Date: 2027-01-04. Status: current.

The code was read by someone who had not written it. Each defect was shown by a test before it was fixed. Unless another is named,
the tests are `cargo test -p hawser-sim --test stories write_offs`.

## Found

| what went wrong | cure |
|---|---|
| The retry of a batch that had been given up was answered as stored. | A duplicate at a written-off offset is refused as out of order. |
| A second write-off replaced the first in the metadata. If the first was the log's last batch, readers could not get past it. | Write-offs add up. |
| An election aborted an open transaction, and its producer was then told that it had committed. | The coordinator aborts a transaction if one of its partitions was cut short after being listed. |
| The survivor had been in sync and had merely crashed, and its open transactions were aborted although it lacked nothing. | A holder that reaches every known commit counts as up to date. |
| After `__transaction_state` was cut short, an id's serial and epoch were behind what its partitions knew, and they refused its writes. | Ids that were last saved before the cut get a new producer id. |
| An illegible marker in `__consumer_offsets` left its offsets pending for good. | A loading coordinator takes each transaction's outcome from the producer state. |
| Moving a replica between disks while a rack was away counted as asking for two replicas in one rack (`racks.rs` in the controller's stories). | Only a choice of brokers does. |
| Two hidden transactions may share their marker's offset. If a piece of a snapshot ended between them, the follower never heard of the second (`transfer.rs`). | A piece takes all that share an offset. |
| A flipped bit in the last group commit before a crash passed for a torn write. With the other disks lost, ten acknowledged records were gone on a real cluster, and the status said healthy. One in an earlier, uncommitted batch cost the rest of the log. | Each group commit carries a 64-bit CRC, by which recovery corrects one bit anywhere in it. |

With the 32-bit CRC that was there, one torn megabyte in 500 would pass for a flipped bit. The longer one costs a second pass over
each group commit while it is in the cache; that has not been measured.

For the ids of a coordinator that was cut short, raising the serial was the other option. It would let running producers go on, but their
next marker would commit whatever the forgotten transaction had written. A new producer id leaves that transaction open for an operator.

A wrong guess: the first cure for the third row compared positions in the metadata log. The active controller's pending image does not
advance its position, so it compares leader epochs now.

## Found sound

- On real processes, a default topic is refused with one or two of three brokers, by command and by auto-creation, and then gets three replicas.
- With 4, 6 and 9 brokers in three racks, all 60 partitions of uneven size were back in three racks two seconds after the rack's return,
  also with its disks emptied.
- A second process with a live broker's id, restarted 2,400 times while controllers were killed one by one and all together, never displaced it.
- Two disks emptied and one bit flipped on the third, 18 times, under load and at rest: each time one batch was lost, and
  the operator was told in all but the case above.
- A log start offset beyond the survivor's end deletes none of the new records. A partition with one replica has the same way back.
- A move that waits for a corrupt batch ends once that is given up, and an election in the middle of a move keeps the replication factor.
- By reading only: `remove-broker`, reassignment and config changes lower neither replicas nor min ISR unasked, and a snapshot in
  pieces starts again after a change of leader, a reconnection or an expiry.

## Left

- A corrupt batch that its disk did not yet know to be committed still ends the log if it bypassed the journal or a checkpoint had passed it.
- A transaction that a coordinator has lost all record of stays open until an operator aborts it.
- The simulator's random runs hold no unclean elections. Only stories do.
