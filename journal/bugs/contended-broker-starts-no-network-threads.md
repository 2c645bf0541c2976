# A saturated broker on contended cores starts no network threads

Open. It costs only speed. Seen in benchmarks on a busy machine. Threads are added when one uses 0.8 of a core, which it apparently cannot reach there. No cure has been tried, and there is no test.
