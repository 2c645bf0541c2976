#!/bin/bash
# Measures rows of journal/what-limits-a-copy.md, one cluster at a time, as root: rows.sh SYSTEM ROW...
# SYSTEM is kafka, or the path of a Hawser binary. $BENCH is that of hawser-bench.
name=$1; shift
system="--systems hawser"
[ "$name" = kafka ] && system="--systems kafka --set num.io.threads=4 --set socket.send.buffer.bytes=-1
    --set socket.receive.buffer.bytes=-1 --set replica.socket.receive.buffer.bytes=-1
    --set group.initial.rebalance.delay.ms=0 --set leader.imbalance.check.interval.seconds=5
    --set broker.heartbeat.interval.ms=500 --set broker.session.timeout.ms=3000"
fleet="--rate 12500 --event-bytes 8192" half="--rate 6250 --event-bytes 8192" light="--rate 2500 --event-bytes 8192"
memory="--data ${MEMORY:-/dev/shm/b}" disk="--data ${DISK:-target}"
# The CPU seconds that a virtual machine's host has withheld. A run that lacks many is void.
stolen() { awk '/^cpu /{print int($9 / 100)}' /proc/stat; }
for row; do
    seconds=24
    case $row in
    move) seconds=15 options="move --gigabytes ${GIGABYTES:-2} --megabytes-per-second 50 $light --partitions 200 $disk" ;;
    *-fast) options="${row%-*} $half --partitions 200 $disk" ;;
    fill-cloud) seconds=18 options="fill $half --partitions 200 $memory --device cloud" ;;
    *-cloud) options="${row%-*} $fleet --partitions 200 $memory --device cloud" ;;
    *-slow) options="${row%-*} $light --partitions 70 $memory --device slow" ;;
    return) seconds=35 options="return --rate 10000 $memory" ;;
    bad-day) seconds=22 options="bad-day --rate 17000 --event-bytes 8192 --partitions 200 --gigabytes 0.2 --megabytes-per-second 5 $memory --device cloud" ;;
    esac
    out=${OUT:-$(mktemp -d)} began=$SECONDS before=$(stolen)
    HAWSER_BIN=$name timeout "${LIMIT:-100}" "$BENCH" backfill $options --calm "${CALM:-12}" \
        --seconds "${AFTER:-$seconds}" $system --out "$out" >"$out/log" 2>&1
    echo "$row ($((SECONDS - began)) s, $(($(stolen) - before)) stolen)$(grep . "$out/log" | tail -1 | tr -s ' |' ' ' | cut -c1-110)"
done
