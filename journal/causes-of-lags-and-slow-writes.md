# Saying why a group lags, and why writes are slow

Date: 2027-01-10. Status: current.

## The lag in time

- **Sample the high watermark,** and look the committed offset up among the samples, as exporters do. It reads nothing, but knows no time from before the broker's start, and takes memory for every partition.
- **Fetch the first unread record,** and take its timestamp. That moves whole batches, and the producer chooses the timestamp: a replay of old events would seem to lag by years.
- **Read that batch's header,** for the time of its append.

Hawser does the last. The answer for an offset never changes, so it is kept, and a stuck group costs one read. One measurement asks for at most 256 new ages, which bounds the reads of a scrape. Beyond that, some ages are unknown.

## Rebalances

Each has a reason and a member, and is logged and counted by the coordinator. The counts are in memory only, since a group that rebalances in a loop should not also write more. So they start again when the coordinator moves.

## The stages of a write

Timing each request would take several readings of the clock for each, on the thread that limits a broker. So each stage is sampled once in a step, and the sample counts for all the step's writes.
The cost then does not grow with the load. It has not been measured.

The fsync and the followers' work overlap. The followers' stage is what is left after the own fsync, so that the stages add up, and a slow own disk is not blamed on the followers.
The time that a request waits in the socket's buffer is in no stage.

## A console whose password is refused

The page seemed to hang. Handling the 401 in the page did not help: the browser holds the request for its own prompt, and the page never sees the answer.
So the node leaves the challenge out for requests with `x-requested-with`, which the console sends.
