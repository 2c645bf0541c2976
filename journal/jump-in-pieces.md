# Sending producer state in pieces

Date: 2027-01-04. Status: current.

A jump carried the partition's whole producer state in one message. A link that has 256 MiB unsent takes its peer for stuck and breaks,
so a partition with 12 million producers (some 440 MB) could never get a new replica.

- **Encode it once, and cut up the bytes.** The leader still stalls to encode, and the follower to decode.
- **Freeze a copy-on-write view.** The jump then lands at an old offset. If the leader's memory has moved on meanwhile, the follower must
  jump again, and on a busy partition it may never catch up.
- **Walk the live table, and send again what changes behind the cursor** (`replication/ledger/transfer.rs`). The last piece is the jump
  itself, to the high watermark of that moment, as before.

We walk. A piece has 8,192 new producers and at most as many repeats, and a broker sends two in a tick of 50 ms. One jump runs at a time
on a stream: if hundreds took turns, their producers would change faster than they are sent. An expiry rebuilds the table, and the jump
starts over. The simulator draws pieces of 1, 2 and 4 producers.

## At full size

A throwaway test on two real brokers wrote one batch from each of 12 million producers to a partition of one replica, ran `hawser move`
while ten new producers at a time wrote on, killed and restarted the new replica, and had every 100,003rd producer retry. It takes five
minutes, so it is not in the suite. On a machine with about three times more work than cores, the first run's move took 51 s, and no
write took over 270 ms.

What we had not expected was all about saving. The new replica wrote the pieces in one go after the last, and its
disk counted as stalled for 7 s; an empty replica now writes each as it comes. The leader was fenced for 3 s while it saved 383 MB in
full, which gained nothing, since no producer had written twice; a full save now waits until it would be shorter. And the code showed
that with one batch for each producer no save comes due until a trim, since the delta is never small beside the log; that wait is now bounded.
In a second run the move took 40 s, no write took over 74 ms, and no broker was fenced and no disk stalled. The restart took most of a minute.

A full save is still one step and one write, and so is the search for expired producers. See [the limits](../docs/internals/edge-cases.md#producers).
