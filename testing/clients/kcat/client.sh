# kcat, behind the command line of testing/clients/README.md. Its producer reports nothing but
# its exit status.
mode=$1 topic=$3
kcat="kcat -b $2 -E"

if [ "$mode" = produce ]; then
  exec $kcat -P -t "$topic" -z "$4" -X enable.idempotence=true -X sticky.partitioning.linger.ms=0
fi

strategy=range
[ "$5" = cooperative ] && strategy=cooperative-sticky
# kcat leaves its group on SIGTERM. $$ will be kcat, and descriptor 3 is our input.
exec 3<&0
(cat <&3 >/dev/null; kill $$) >/dev/null 2>&1 &
exec $kcat -G "$4" -q -u -f '%p %o %s\n' -X auto.offset.reset=earliest \
  -X partition.assignment.strategy=$strategy "$topic"
