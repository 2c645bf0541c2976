# A shortage is not a disk's fault

Date: 2027-01-04. Status: current.

## The problem

A check from outside ran brokers out of file descriptors for 3 s. Every disk was marked failed until the brokers were
restarted, and `/ready` stayed 200. Storage opens files all the time, even when idle: it looks at its folder every second. It
took any error but a full disk for a failure. A stranger could cause the shortage, since nothing counted connections to the peer port.
`cargo test -p hawser --test processes shortages` shows all of it: its four tests failed on the old code, one of them for a controller's disk.

## What a disk does

| option | verdict |
|---|---|
| Return a third kind of error, beside "full" and "failed" | Not built. Some fifty places open a file, and each would have to be able to start over |
| Keep spare descriptors, and close one when another is needed | Not built. Another thread can take it first, and it does nothing for a lowered limit or for ENOMEM |
| Repeat the call, in a wrapper around the file system | Chosen. To the code above, a shortage is a slow call, which it must bear anyway |

Only calls that change nothing when they fail are repeated. A write or an fsync that fails with ENOMEM takes its disk offline,
and the node [opens it again](bugs/memory-shortage-failed-disks-for-good.md) by itself.

A disk whose writes wait too long must still give up its leaders, or a shortage that lasts would stop their partitions for good.
So it is judged as before, but is shown as *starved* and not as stalled, which sends the operator to the right limit.

Reading the code found two more ways to die. Network threads start only under load, each needs descriptors, and a failure was a
panic. Tokio panics when it cannot start the first thread of a blocking pool, which decoding, hashing and the lookup of host names all
used. Those pools now keep their threads. Neither was reproduced.

## Strangers

Refusing connections at a limit would let a stranger lock everyone out. So each port closes the oldest unproven connection of the
address that has most. Each is left alone for 20 ms first: otherwise a flood from a caller's own address could evict it before its
first bytes were read. The shares follow the limit on open files as it is now, not as it was at the start.

On a cluster with SCRAM and a limit of 1,024, a script kept 1,500 silent connections to each of a broker's three ports, from the
same address as everyone else, and replaced each one that was closed. The broker held at most 685 descriptors in five samples, `/ready` answered 200,
another broker that was killed and restarted rejoined, and `hawser status` took 0.7 to 0.9 s, against 0.02 s without the flood.

Evicting an HTTPS connection used not to close it, because its handshake ran in a detached task.
