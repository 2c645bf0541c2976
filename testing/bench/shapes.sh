#!/bin/bash
# Runs one build of Hawser through Tidewater's shapes, and through the loads that a gain there could
# harm. It prints a line for each, and the logs go to $LOGS. Run it on two builds in turns.
#
#     testing/bench/shapes.sh path/to/hawser-bench path/to/hawser [PART...]
#
# All parts take about eight minutes. They need 32 cores, 48 GB free in $MEMORY, and root.
set -u
bench=$1
export HAWSER_BIN=$2
shift 2
logs=${LOGS:-target/bench/shapes}
memory=${MEMORY:-/dev/shm}
# With files of the default size, 180 disks fill the memory within a minute.
small_files=--set=storage.journal_file_bytes=4MiB
status=0

account() {
    timeout 200 "$bench" account "$@" --systems hawser --warm-up 5 --data "$memory" --out "$out"
}

speed() {
    timeout 90 "$bench" speed "$@" --systems hawser --out "$out"
}

scale() {
    timeout 150 "$bench" scale --brokers 150 --troubles none --seconds 4 --data "$memory" --out "$out" \
        --rate-per-broker 70,100,140,200,280 --set storage.journal_file_bytes=2MiB
}

part() {
    case $1 in
    15x12 | 30x12) account "$1" --seconds 120 $small_files ;;
    15x2) account 15x2 --seconds 20 $small_files ;;
    start) account 15x12 --seconds 8 ;;
    150) scale ;;
    fleet) speed fleet --rate 60000 --seconds 15 --warm-up 5 --data "${DEVICE:-target}" ;;
    lone) speed standard --producers 1 --linger-ms 0 --rate 200 --seconds 3 --warm-up 0 --data "${DEVICE:-target}" ;;
    large) speed firehose --rate 244000 --seconds 5 --warm-up 1 --retention 3 --data "$memory" ;;
    slow) speed fleet --device slow --rate 20000 --seconds 8 --warm-up 1 --data "$memory" ;;
    *) echo "there is no such part" && false ;;
    esac
}

summarise() {
    case $1 in
    *x* | start) tail -n 1 | cut -d ' ' -f 3- ;;
    150) awk '/idle:/ { printf "idle %s cores", $(NF - 3) }
              $1 == "none" { printf "; %s/s p99 %s on %s", $2, $3, $8 }' ;;
    *) grep -m 1 -o '[0-9.]* of .*' | cut -c -130 ;;
    esac
}

[ $# -gt 0 ] || set -- 15x12 30x12 15x2 start 150 fleet lone large slow
for name; do
    out=$logs/$name began=$SECONDS
    mkdir -p "$out"
    if part "$name" >"$out/log" 2>&1; then
        echo "$name ($((SECONDS - began)) s): $(summarise "$name" <"$out/log")"
    else
        echo "$name ($((SECONDS - began)) s) FAILED: $(tail -n 3 "$out/log" | xargs -d '\n' | cut -c -150)"
        status=1
    fi
done
exit $status
