# The baseline

Date: 2027-01-04. Status: current. First written with the code of commit 34e6130.

Every later version is measured against the commit whose subject starts with "Baseline:". It is the
first that does the whole main job with the benchmark in it: idempotent producers, consumer groups,
failover and moves, on three synced copies. Nothing in it had been tuned by profile.

To measure it with today's benchmark, build it aside and name its binary:

    git worktree add ../baseline "$(git log --format=%h --grep='^Baseline:')"
    (cd ../baseline && cargo build --release)
    HAWSER_BIN=../baseline/target/release/hawser \
        cargo run --release -p hawser-bench -- speed fleet --systems hawser

Its figures are in `docs/performance.md` as of commit d5e044f.
