# As root: unshare --mount bash fscrypt.sh
set -u; H=hawser; D=$(mktemp -d); cd $D; export HAWSER_BOOTSTRAP=127.0.0.1:27310,127.0.0.1:27320,127.0.0.1:27330
head -c 64 /dev/urandom > key
for n in 1 2 3; do truncate -s 1G img$n; mkfs.ext4 -q -O encrypt img$n; mkdir m$n; mount -o loop img$n m$n; mkdir m$n/d
 if [ $n != 3 ]; then id=$(xfs_io -c add_enckey m$n < key | awk '{print $NF}'); xfs_io -c "set_encpolicy $id" m$n/d; fi
 mkdir c$n; cat > $n.toml <<E
cluster = "c"
id = $n
roles = ["broker", "controller"]
disks = ["m$n/d"]
controllers = ["1@127.0.0.1:27311", "2@127.0.0.1:27321", "3@127.0.0.1:27331"]
listen = { kafka = "127.0.0.1:273${n}0", peer = "127.0.0.1:273${n}1", http = "127.0.0.1:273${n}2" }
E
 $H node --config $n.toml 2> $n.log & pid[$n]=$!; done
$H init --config 1.toml; $H status --wait 1m | head -1; $H topic create scans -p 3; sleep 1
seq -f 'secret-parcel-%g' 200000 | $H produce scans; $H verify | tail -1
echo "== killed, and started while locked"; kill -9 ${pid[1]}; wait ${pid[1]}; umount m1; mount -o loop img1 m1; ls m1/d | head -2
$H node --config 1.toml 2> 1b.log & pid[1]=$!; sleep 6; $H status | head -16 | cut -c1-200; curl -s 127.0.0.1:27312/health; echo; grep -v 'INFO' 1b.log | head -4 | cut -c1-300
seq -f 'secret-parcel-b%g' 1000 | $H produce scans
echo "== unlocked"; xfs_io -c add_enckey m1 < key; $H disk open --broker 1 $D/m1/d || $H disk open --http 127.0.0.1:27312 $D/m1/d; $H status --wait 1m | head -2; $H verify | tail -1; $H consume scans --until end | sort -u | wc -l
kill ${pid[@]}; wait; umount m1 m2 m3; for n in 1 2 3; do echo "img$n: $(grep -a -o secret-parcel img$n | wc -l) in the clear"; done; cd /; rm -rf $D
