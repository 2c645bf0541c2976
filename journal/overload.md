# Overload must not look like failure

## The problem

On a quiet 32-core machine whose 24 disks share one device, the fleet load at 260,000 events a second did
not level off. It collapsed to about 65,000 for 15 s and more, on two cores, with over 500 elections and
nearly every in-sync set shrunk. The logs showed disks turning stalled and well again by turns.

A disk was called hung when its oldest write had waited 1.2 s and four times as long as on its *fastest*
sibling. A follower was dropped when it trailed by 1.2 s. On a saturated device both happen all the time.
Each verdict then adds load: leaders move, clients reconnect and retry, dropped followers jump and backfill.

The first guess was the kernel's disk scheduler starving one queue. Turning it off changed little.

## What we did

A hang and an overload differ in one thing: under overload, writes *finish*, late, on every disk.

- A disk hangs when it has finished *nothing* for the timeout, however old its backlog is.
- Each disk remembers its longest recent wait. The median of those is the broker's strain, and the disk and
  follower timeouts stretch to six times that, up to six times themselves. A calm broker's strain is a few
  milliseconds, so a real fault is found as fast as before. One bad disk does not move a median.
- The shell lets in 32 MiB of requests at a time instead of 128, which was 2 s of such a device.

The price: a fault that strikes while the cluster is overloaded can take up to 7 s to find. Only silent
faults pay it. A dead process or a disk error is still acted on at once.

[Performance](../docs/performance.md) has what twice the highest rate does now.
