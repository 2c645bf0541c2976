#!/bin/bash
# cost.sh BINARY: instructions and allocations for each request, from the difference of two runs.
for width in 1 8; do
  count() { valgrind --tool=callgrind --callgrind-out-file=/dev/null $1 $2 $width 2>&1 | sed -n 's/.*Collected : //p'; }
  allocations() { valgrind $1 $2 $width 2>&1 | sed -n 's/.*heap usage: \([0-9,]*\).*/\1/p' | tr -d ,; }
  echo "$width batches a request: $(( ($(count $1 1200) - $(count $1 200)) / 16000 )) instructions," \
    "$(( ($(allocations $1 1200) - $(allocations $1 200)) / 160 )) allocations in 100 requests"
done
