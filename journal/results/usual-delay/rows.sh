#!/bin/bash
# Measures rows of journal/usual-delay.md, one after another, as root: rows.sh ROW:SYSTEM...
# SYSTEM is kafka, or the name of a Hawser binary in $BINARIES. Each row adds a line to $OUT/table.
for wanted; do
    row=${wanted%:*} name=${wanted#*:} system="--systems hawser" more=${MORE_SECONDS:-0}
    [ $name = kafka ] && system="--systems kafka --set leader.imbalance.check.interval.seconds=5"
    fleet="--rate 6250 --event-bytes 16384" light="--rate 2500 --event-bytes 8192" memory="--data /dev/shm/b"
    case $row in
    move) seconds=20 options="move --gigabytes 4 --megabytes-per-second 50 $light --calm 8" ;;
    *-fast) seconds=18 options="${row%-*} $fleet --calm 30" ;;
    fill-cloud) seconds=30 options="fill --rate 3000 --event-bytes 16384 $memory --device cloud --calm 30" ;;
    *-cloud) seconds=22 options="${row%-*} $fleet $memory --device cloud --calm 30" ;;
    *-slow) seconds=22 options="${row%-*} $light --partitions 70 $memory --device slow --calm 30" ;;
    return) seconds=14 options="return --rate 20000 $memory --calm 10" ;;
    bad-day) seconds=45 options="bad-day --rate 136000 --gigabytes 0.3 --megabytes-per-second 5 $memory --device cloud --calm 12" ;;
    esac
    out=$(mktemp -d $OUT/$row-$name-XXX)
    HAWSER_BIN=$BINARIES/$name timeout ${LIMIT:-170} $BINARIES/hawser-bench backfill $options \
        --seconds $((seconds + more)) $system --out $out >$out/log 2>&1
    echo "$row $name$(grep . $out/log | tail -1 | tr -s ' |' ' ' | sed -E 's/^ (hawser|kafka)//' | cut -c1-90)" >>$OUT/table
done
