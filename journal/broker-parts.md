# A broker made of parts, with waits as plain data

Date: 2027-01-05. Status: current.

## The problem

A reviewer who read the broker as a newcomer found that its small files hid one large object. `impl Broker` stood in 37 files that imported
each other in a circle, its fields were open to all of them, and no part could be built for a test without the rest.

The circle had one cause. Whatever had to wait left a boxed closure over `&mut Broker`, so every module that stored a wait had to name the
whole broker. The same closures made a waiting request invisible: it could not be counted or printed, and what happened next was wherever the
closure had been written.

## Options

Only the third was built, in commit 0b911bb. The first two were rejected on paper, so they have no measurements.

1. **A generic callback type,** `CommitWaits<W>`, with `W` still a closure. The lower parts would be free of the circle, but the waits would be as opaque as before.
2. **One enum of continuations, stored in the part that is waited for.** The enum has to name every handler's state, and every handler has to construct
   the enum, which is the same circle again.
3. **A small token in the part, and the state with its owner.** A `Waiter` says only who waits: an item of a request, by its key in the purgatory, or a task of
   the replica manager or of the coordinators. It is made of ids, so its module sits below everything. The part that is waited for puts it in the outbox with
   an `Outcome`, and the broker hands both to the owner. A request's state is a variant of one enum that sits above the handlers, which never name it.

## What followed from it

- **No gather.** The purgatory counts each request's open waits, and the request is complete when that count is zero. That replaced an `Arc<Mutex<..>>` and a box for
  each request, and a box for each of its partitions.
- **Held responses.** Ten requests about groups and transactions build their response at once, and wait only until it is safe to send. They have no state of their
  own: the purgatory keeps the response, and replaces a row with an error if its wait fails. DescribeProducers and WriteTxnMarkers do the same.
- **Admin handlers run again from the top** whenever the controller has answered, like Kafka's `tryComplete`, so they read as straight-line code.
- **Waiters resume depth first,** which is the order in which the closures ran. Admitting a transactional write depends on it: each write must be checked against a log
  that already has the one before.
- **A `&mut` to a replica comes only from a method that marks it for settling.** The five changes that need no settling each have a method of their own.

## How we know that nothing changed

The simulator hashes every message and every client frame of a run, with its time. Seeds 0 to 599 give the same hashes
([traces.csv](results/broker-parts/traces.csv)) at commit 7b495db, and with the restructuring applied to that commit:

    hawser-sim replay SEED --log error    # prints "passed, with trace ..."

The simulator's clients send few of the admin requests and use no ACLs. Those handlers are covered only by the tests against real clusters,
including those that compare each response with Kafka's.

## The produce path

[produce_cost.rs](results/broker-parts/produce_cost.rs) drives one broker with 64 partitions of one replica each, 16 requests to a step, and completes each write at once.
It was built as an example of the crate, in the dev profile with `opt-level=3`, and counted by [cost.sh](results/broker-parts/cost.sh) under Valgrind. The figures are for
one request, and include the driver's own work. They leave out followers, and they count instructions, not time.

| | 1 batch: instructions | allocations | 8 batches: instructions | allocations |
|---|---|---|---|---|
| closures (the parent of 0b911bb) | 8,453 | 7.6 | 36,219 | 24.9 |
| plain data | 8,181 | 4.4 | 37,647 | 11.6 |
| plain data, with the large and rare variants boxed | 7,991 | 4.4 | 35,872 | 11.6 |

The wrong guess was that fewer allocations must mean less work. An enum is as large as its largest variant, and both the waiter and the waiting request are moved several
times for each batch, so `memcpy` took back more than `malloc` had given up.

## What it cost

- **The compiler no longer pairs a wait with its outcome.** A closure had the right argument type. Now a handler matches on `Outcome`, and the wrong one is a bug
  that shows only at run time.
- **The crate is 15% longer,** although the aim was that it should not be: 13,400 lines without its tests, from 11,600. State that a closure captured silently now has a
  named type, a part is passed what it needs where it used to reach through `self`, and each narrow interface is a layer of short methods.
