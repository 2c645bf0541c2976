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
| **each object's head lists the earlier ones** | 1 | only expired objects |

The head's list counts as an odometer does, in base 32: 32 entries give way to one that names the last of their objects, whose own
head lists them. With 40,000 objects no head reached 6,000 bytes, and a read or a search from a cold cache took at most six
requests (`forty_thousand_objects_take_a_small_manifest_and_a_few_requests`).

A key begins with the object's end offset. So deleting needs no list of garbage: whatever ends before the committed log start goes,
including what failed attempts and late writes have left. A key ends with the checksum of the head, which has those of its blocks
and of earlier heads. So the pointer in the metadata vouches for every byte, and a listing alone yields a pointer.

The price: one object in 32 is on the path to others. If the store loses it, those cannot be read either.

## Restoring

Adopting the objects in place would be instant, but two clusters would then share them, and one's retention would delete the
other's only copy. The producer ids and leader epochs in them would collide too. The mirror has solved all that, so a restore is a
mirror whose source is the store. It costs a copy. For the same reason objects have no snapshot of the producer state, only
each batch's whole header, from which it follows: a new replica gets the state from its leader.
