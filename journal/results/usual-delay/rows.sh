# The rows of journal/copying-against-the-targets.md. Source this as root, and call `row NAME SYSTEM`.
# SYSTEM is kafka, or the name of a Hawser binary in $BINARIES. Each row adds a line to $OUT/table.
fleet="--rate 12500 --event-bytes 8192"
options() {
    local memory="--data /dev/shm/b/$1"
    case $1 in
    move) echo move --gigabytes 10 --megabytes-per-second 50 --rate 2500 --event-bytes 8192 --calm 10 --seconds ${SECONDS_AFTER:-30} ;;
    *-fast) echo ${1%-*} $fleet --calm 30 --seconds ${SECONDS_AFTER:-25} ;;
    *-cloud) echo ${1%-*} $fleet $memory --device cloud --calm 40 --seconds ${SECONDS_AFTER:-40} ;;
    *-slow) echo ${1%-*} --rate 2500 --event-bytes 8192 --partitions 70 $memory --device slow --calm 40 --seconds ${SECONDS_AFTER:-40} ;;
    return) echo return $fleet $memory --calm 10 --seconds ${SECONDS_AFTER:-20} ;;
    bad-day) echo bad-day --rate 136000 --gigabytes 1 --megabytes-per-second 5 $memory --device cloud --calm 15 --seconds ${SECONDS_AFTER:-60} ;;
    busy-cores) echo move --gigabytes 3 --rate ${RATE:-40000} $memory --calm 8 --seconds ${SECONDS_AFTER:-25} ;;
    esac
}
row() {
    local out=$(mktemp -d $OUT/$1-$2-XXX) system="--systems hawser"
    [ $2 = kafka ] && system="--systems kafka --set leader.imbalance.check.interval.seconds=5"
    HAWSER_BIN=$BINARIES/$2 timeout ${LIMIT:-150} $PIN $BINARIES/hawser-bench backfill $(options $1) $system --out $out >$out/log 2>&1
    echo "$1 $2 $(grep . $out/log | tail -1 | tr -s ' |' ' ' | cut -c1-120)" >>$OUT/table
}
