#!/usr/bin/env bash
# Offers one Kafka cluster the same traffic twice, from our generator and from Kafka's own perf test:
# 16 producers, 48 partitions, 1 KiB, linger 50 ms, 50,000 events a second. The waits should agree.
set -euo pipefail
cd "$(dirname "$0")/../.."
cargo build --quiet --release --package hawser-bench --package hawser-harness --bins --examples

TMPDIR=$(mktemp -d "$PWD/target/cross-check-XXXX")
export TMPDIR
exec 3< <(exec target/release/examples/kafka)
trap "kill $!; sleep 1; rm -rf '$TMPDIR'" EXIT
read -r bootstrap _ <&3

target/release/hawser-bench speed firehose --bootstrap "$bootstrap" --rate 50000 --seconds 20 2>/dev/null

tool() { java -Xmx512m -cp 'target/clients/java/*' -Dorg.slf4j.simpleLogger.defaultLogLevel=error "org.apache.kafka.tools.$1" "${@:2}"; }
tool TopicCommand --bootstrap-server "$bootstrap" --create --topic perf --partitions 48
for _ in $(seq 16); do
  tool ProducerPerformance --bootstrap-server "$bootstrap" --topic perf --record-size 1024 --throughput 3125 \
    --num-records 93750 --warmup-records 31250 --command-property linger.ms=50 batch.size=1000000 | tail -1 &
done | sort
