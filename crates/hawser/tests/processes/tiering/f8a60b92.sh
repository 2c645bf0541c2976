#!/bin/sh
# Makes f8a60b92.tar.gz beside this script: a stopped node, and a store that alone has its topic's three records.
# Usage: f8a60b92.sh HAWSER_OF_THAT_RELEASE BASE_PORT
set -eu
hawser=$(realpath "$1") archive=$(realpath "${0%.sh}.tar.gz") scratch=$(mktemp -d)
export HAWSER_BOOTSTRAP=127.0.0.1:$2
cd "$scratch"
"$hawser" cluster up --detach --dir cluster --brokers 1 --controllers 1 --disks 1 --base-port "$2" \
    --set cluster=earlier --set "tiering.url=file://$scratch/store"
"$hawser" topic create scans -p 1 --set remote.storage.enable=true --set segment.ms=100 --set local.retention.ms=1 \
    --set retention.ms=-1
for value in 1 2 3; do
    echo $value | "$hawser" produce scans
    sleep 8
done
"$hawser" cluster down --dir cluster
tar --sparse --exclude node.log --exclude '*.ballast' --exclude '*.toml' --exclude '*.json' -czf "$archive" cluster store
rm -r "$scratch"
