# A retry storm, and taking turns on the link

Date: 2027-01-04. Status: the cure is superseded by [admission.md](admission.md). First written with the code of commit ab17c54.
Measured with `hawser-bench storm`.

**The problem.** 150 machines were restarted under the full load, and [one broker never came to rest](full-rate.md#a-retry-storm-that-did-not-end).
Its producers give up on a request after 1 s.

## Bringing it about

    cargo run --release -p hawser-bench -- storm

Six brokers take Tidewater's load for each, and all are down for 12 s. The link from the clients to one of them carries
30 MB/s, which is what the swamped broker was reading, and queues 400 ms' worth. That broker's producers offer 11 MB/s, so
by arithmetic their backlog takes at least 7 s. Instead the link stayed full and about 5 MB/s were acknowledged, for as long
as we watched, while the connections of its 400 producers grew to 2,300.

Our first try narrowed a link that replication shared, and found no storm: the broker lost its leaders to the others.

## The cause

Our reading had been right, but for one thing: we had thought that the broker could not order a queue in the network.

- Four hundred connections share the link equally. None finishes a large batch within a second, so all start again.
- A client that hangs up leaves its kernel sending. The end of the stream waits behind the data, so the broker cannot tell.
  At one moment 1,144 closed sockets had 276 MB still to send. So "ignore connections that have closed" was no cure.
- A new connection may send 60 to 128 KB before any of it is read. Several hundred a second fill the link with that alone.
- Admission never saw any of it, since it begins once a request has arrived.

But a socket that is not read stops its sender, and a Produce says its timeout in its first bytes.

## What we tried

On quiet 8-core VMs, one run each. The figure is the seconds from the restart until no second's p99 is above 500 ms. The
load went on for 36 s. Every row but the first drops writes that have outlasted their timeout, once it has found a jam.

| | calm after |
|---|---|
| as it was | never |
| only dropping overdue writes | never; 700 connections instead of 2,300 |
| turns: only a few large writes are read at a time, newest first | not within 36 s, though it was draining |
| a first window of 8 KB for new connections | 29 |
| accepting at most 66 connections a second, with a backlog of four | 16 |
| turns and the small window, oldest first | 18 |
| the same, newest first, every large write waits | 14 |
| **the same, and only a connection's first large write waits** | **14** |

Slow accepts did nearly as well, and are simpler. But we had picked their rate to suit this link, they shut out readers and
small writers too, and 60,000 producers would take a quarter of an hour. Of the last two, the second leaves less to go wrong
when a jam is only supposed: producers that have got through once are not held up.

| other links | as it was | now |
|---|---|---|
| packets of 1,500 bytes, not 60,000 | not within 36 s | 12 |
| a queue of 100 ms | 30 | 12 |
| 20 MB/s, where the least is 15 s | never; 4,200 connections | 29 |
| 60 MB/s shared with replication, seven runs each | 3 to 32, median 16 | 10 to 34, median 20 |

**The last row is no better.** There the storm ended by itself each time, and how soon depended on how many leaders the broker
lost. It also falls behind as a follower, and its catching up fills the link for 15 s or more. That is paced by how long
commits take, and knows nothing of clients that cannot get in. Telling it was only reasoned about.

## What it costs

Nothing changes until, in a quarter of a second, eight large writes are lost on their way with an eighth of the bytes that came.
Until then small requests take the same path as before, and large ones are counted. So a link that is merely long or slow is left
alone, as long as its writes arrive within their own timeout. The firehose took 951,000 events a second before and 955,000 after,
as the means of eight runs that ranged from 820,000 to 1,090,000.

- In one early run on a busy machine, a broker whose link was not narrowed took a short stall for a jam. No write had to wait.
- The small window needs `SO_BUF_LOCK`, from Linux 5.14. Without it, a size that is set holds for the connection's whole life,
  so on older kernels we set none, and are left with the third row.
- A client can feign a jam. [Limits](../docs/limits.md#what-is-not-limited) says what that does.

Not measured: a jam on a link with a long round trip, with TLS, or with stock clients; and any jam among 150 brokers.
