# The simulator cannot be made several times faster cheaply

Date: 2027-01-08. Status: current.

**Problem.** A seed takes about 0.6 s of CPU on a busy machine, so 200,000 take all 32 cores for over an hour.

**Where the time goes,** by `perf` on `e9af6e4a`: storage 23%, the controllers 18%, the brokers 15%, and encoding, checking and decoding messages 9%. Across those, copying takes 10% and the allocator 12%.
No function of ours has 1%. So it is the real code's own work, and only fewer ticks and heartbeats, which is less testing, would remove most of it.

**Measured** in seconds of CPU for `run --from 7000`, in turns, at load averages of 60 to 130. Each pair has the same digest of all traces.

| | seeds | without | with | |
|---|---|---|---|---|
| mimalloc | 24 | 19.2, 16.7, 20.3 | 22.7, 23.6, 17.9 | Taken out again. A tenth of the time went to one load from its free lists |
| One codegen unit, thin LTO and `target-cpu=native` | 48 | 28.1, 28.4, 25.7 | 20.2, 23.0, 22.2 | |
| The same with fat LTO and profile-guided optimisation | 48 | 42.8, 41.0, 40.3 | 31.5, 21.6, 22.3 | Two builds, each of 12 minutes of CPU, much of it on one core |

The last two rows have mimalloc on both sides, and are set against incremental builds. Beside the last, the plain release build of `e9af6e4a` took 34.6, 37.3 and 35.6.
Syncing a simulated write in one piece, and not by sectors, was kept but not timed by itself: all syncing took 3%.

So no profile was added, and the last row pays only for tens of thousands of seeds. Build with `CARGO_PROFILE_RELEASE_LTO=fat`, `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1` and
`-Cprofile-generate`, run a hundred seeds, merge the counts with the `llvm-profdata` of rustc's LLVM, and build again with `-Cprofile-use`.

**Wrong guess.** That a profile taken under fat LTO would serve a thin build. The second row was given one, and gained little; Cargo probably names the symbols differently.
