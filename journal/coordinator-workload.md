# How much a coordinator does in one step

Requests and stored state could make a coordinator work for seconds, or write gigabytes ahead of its commits. One rule now bounds both (`coordinator/workload.rs`).

- Work is counted in bytes handled, and not timed, so the simulator replays it. In one step, a broker's coordinators get 8 MiB of it for requests, and as much for timers.
- A job of over 32 KiB begins only while some of that is left, and while its coordinator has under 8 MiB uncommitted, or 32 MiB for a timer. Smaller jobs go on until 128 MiB are uncommitted.
  So a flood of large jobs delays only other large ones.
- What must wait does so in the way that costs its client least. JoinGroups queue in their group, and are written together. The assignor, sweeps and deletions go on from a timer. A listing keeps a cursor.
  Other requests are answered `COORDINATOR_LOAD_IN_PROGRESS`.

| option | why not |
|---|---|
| match patterns with an NFA, or a lazy DFA | Matching then takes up to the NFA's size for each byte, and a broker may have to match gigabytes of transactional ids |
| a smaller limit on the library's DFA | Its time is transitions times the NFA's size at worst. A limit that made this short would refuse a plain list of names |
| a small record for a static member that restarts | It needs a new format, and cures only one of the requests that write a whole group |
| hold every request while the log is behind | One client's large records would then delay every group of its coordinator |

One job is never split: assigning a group, writing its members, or starting the timers after a load. The limits on a group's size, and the memory budget, bound those.
