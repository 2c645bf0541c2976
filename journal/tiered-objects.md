# Tiered storage: one kind of object, with the manifest in its head

A partition that takes 1 MB/s has 20,000 objects of 32 MiB after a week. Their list cannot be in the metadata, of which every
broker has a copy, and must not be rewritten whole by each upload. Kafka and Redpanda have both lost data where that list and
the objects disagreed.

## Where the list goes

These were compared by counting, and only the last was built.

| option | writes for an upload | what must be deleted later |
|---|---|---|
| one manifest, rewritten | 2, and about 1 MB of manifest at 20,000 objects | every old manifest, under its readers' feet |
| a tree of manifest pages | 2, and sometimes 3 | old roots and pages, from a list of garbage that must itself be committed |
| **each object's head lists the earlier ones** | 2 at once, with a spare copy of the head | only expired objects |

The head's list counts as an odometer does, in base 32: 32 entries give way to one that names the last of their objects, whose own
head lists them. With 40,000 objects no head reached 6,000 bytes, and a read or a search from a cold cache took at most six
requests (`forty_thousand_objects_take_a_small_manifest_and_a_few_requests`).

A key begins with the object's end offset. So deleting needs no list of garbage: whatever ends before the committed log start goes,
including what failed attempts and late writes have left. A key ends with the checksum of the head, which has those of its blocks
and of earlier heads. So the pointer in the metadata vouches for every byte, and a listing alone yields a pointer.

At first an upload was one write. But one object in 32 is on the path to others, and the newest to all, so one flipped bit could
hide a week. The spare head confines any loss to the object's own records.

## Is it the right store?

Reading an upload back proves only that *some* store has it. A review pointed one broker at a folder of its own, and unmounted a
share: a partition's first object went there, and all three replicas dropped their records. Now a later object is written only
where the one before it is, and a first only where most brokers have left a mark when they first started, and where
another partition's object is. Both are checked again after the write, since a share was once unmounted in between.
[What is left](bugs/first-upload-goes-to-a-bare-mount-point.md).

## Restoring

Adopting the objects in place would be instant, but two clusters would then share them, and one's retention would delete the
other's only copy. The producer ids and leader epochs in them would collide too. The mirror has solved all that, so a restore is a
mirror whose source is the store. It costs a copy. For the same reason objects have no snapshot of the producer state, only
each batch's whole header, from which it follows: a new replica gets the state from its leader.

## Measurements

`hawser-bench tiering` on a quiet EPYC, with four brokers and MinIO on the same cores, and 40,000 events of 1 KiB a second over 533
partitions. The upload trials had 12 cores and the others 20, at the same time. All this was before heads were read further ahead.

| | runs | target |
|---|---|---|
| cores, untiered and tiered | 4.41, 4.78, 4.27 and 4.85, 4.28, 5.15 | a tenth more: 6% on average, within the noise |
| p99 in ms, untiered and tiered | 35, 30, 18 and 107, 65, 78 | a tenth more: **missed** |
| moving an idle replica, 1 GB and 20 GB | 0.03, 0.02, 0.02 s and 0.02 s | 10 s: met |
| a node's peak memory, 1 GB and 20 GB | 577, 587, 599 MB and 627 MB | flat: met |
| one consumer, in MB/s | 630, 612, 634, 527, of the store's 3,504 to 4,393 | 80%: **missed** |
| the same with 50 ms added | 364, 387, 423, 389, of 1,130 to 1,171 | 80%: **missed** |
| p99 in ms before and during those eight | 21:27, 28:117, 16:87, 16:87, 22:40, 30:57, 53:20, 17:22 | a quarter more: **missed** |
| uploading one partition, in MB/s | 120, 201, 200, 163 | |

The store's figure is for 64 requests at once. The same consumer, which waits for each fetch, read 927 to 1,420 MB/s from the disks, and
that is its roofline. With a local retention of 15 s every partition falls due in the same second, which is the suspected cause
of the uploads' p99. Neither that nor the replays' p99 has been traced.

Later changes were timed on three cores of a busy machine, with 50 ms added, in MB/s. The third turn had twice the load.

| change | before | after | |
|---|---|---|---|
| heads are read twice as far ahead as blocks | 338, 358, 215 | 481, 433, 210 | kept: a block's request had waited for its head's |
| a second thread for the sockets | 481, 433, 210 | 443, 358, 169 | dropped, though three cores cannot show what it might gain |

Signing each upload's body took 0.7 s of CPU for each GB, by `perf`. It is off, since the upload is read back.

## What bounds a replay

A consumer waits for each fetch. One that takes 4 MiB of one partition gets 750 to 1,150 MB/s from an idle cluster's *disks*, so it cannot have 80% of a
store that gives 3,000. Each fetch from the store also took two steps of the broker, which rests between steps while a fleet writes. And by `perf`, the
one tiering thread took 0.86 s for each GB.

`hawser-bench tiering --turns 0 --seconds 9 --warm-up 5` on a quiet EPYC, with `--gigabytes 1`, or `--gigabytes 3 --partitions 32`. Disks and MinIO were in memory.
Brokers, fleet, consumer and MinIO shared the cores given, and two or three trials ran at once. Rates are in MB/s, and p99 is before:during, in ms, over 3 s each.

| build, partitions, cores | added | replay | store | writers' p99 |
|---|---|---|---|---|
| before, 1, 10 | 0 | 503, 412, 522 | 2309, 1806, 2204 | 19:28, 31:32, 29:33 |
| | 50 ms | 313, 399, 436 | 1122, 1096, 1149 | 23:50, 26:32, 18:34 |
| threads for requests (`a5a6df1f`) and 96 MiB ahead (`870f1272`), 1, 10 | 0 | 464, 400, 531 | 1989, 1695, 2075 | 28:74, 30:73, 29:45 |
| | 50 ms | 315, 366, 415 | 1113, 1096, 1144 | 135:83, 247:122, 124:74 |
| and the next fetch kept ready (`e289f7cc`), 1, 16 | 0 | 398, 660, 629 | 3195, 4016, 3683 | 26:43, 18:30, 22:31 |
| | 50 ms | 481, 606, 632 | 1152, 1158, 1165 | 29:33, 20:30, 20:24 |
| the same with 20 GB, for 1 s, 1, 10 | 0 and 50 ms | 647 and 559 | 2269 and 1021 | 33:46 and 13:34 |
| before, 32, 16 | 0 and 50 ms | 900 and 919 | 3920 and 1171 | 14:82 and 14:83 |
| all three changes, 32, 16 | 0 | 918, 1419, 1010 | 2830, 3556, 3362 | 14:196, 14:77, 14:93 |
| | 50 ms | 946, 1329, 995 | 1139, 1175, 1153 | 14:111, 13:95, 13:80 |

**A wrong guess:** the tiering thread was taken for the bottleneck. For one partition, more threads and a wider window gained nothing by themselves, and the p99 of
their trials was worse, even before a replay, which is unexplained. They stay because one thread caps a broker at 1.2 GB/s, but no trial has shown that gain.
The ready fetch gains about a half at 50 ms, though its three runs had more cores.

80% is met only with many partitions and 50 ms. The writers' p99 is **missed**, and not traced. The suspects are the shared cores, and responses
of 4 to 8 MiB that the broker's own thread writes between two steps.

| other targets, in the same call | runs | |
|---|---|---|
| cores, untiered and tiered (`--gigabytes 0 --seconds 12 --warm-up 15`, 12 cores) | 4.56, 5.11, 4.40 and 5.63, 4.91, 4.88 | 9.6% more on average: at the limit, and within the noise |
| p99 in ms, the same | 24, 42, 39 and 32, 24, 24 | met on average, but not in the first pair. MinIO no longer shared the brokers' device, and uploads are now spread |
| moving a replica, 1 GB and 20 GB | 0.01 to 0.02 s in nine moves, and 0.02, 0.01, 0.02 s | met |
| a node's memory, 1 GB and 20 GB | 591, 579, 603 MB and 542 MB | met |

`hawser verify` waited for an idle broker's next tick at each object. It now wakes the broker, and checks up to 64 at once.
200 small objects in 50 partitions took 10.06, 10.23 and 10.16 s, and take 0.42, 0.36 and 0.36 s.

## Fuzzing

The fuzzer ran 942,581 inputs of `tiered-objects` and found nothing.
