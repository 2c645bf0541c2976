# Clones of whole machines can delete the objects of their stopped original

Open. Lost data. It is what is left of [images of devices](image-of-a-device-owns-the-store.md).

**How it shows.** A cluster is stopped, and its machines are cloned with their paths, addresses and the store's credentials. The clones start first, and a topic is deleted there. An original that still runs `f8a60b92` counts as stopped, since it renews no sign.

**Why no cure is known.** The clones have the same disks, settings and store as the original would at its own start. Whatever stops them also stops deletions after every ordinary restart of a whole cluster, until an operator acts.

**Test.** `a_clone_of_a_whole_machine_deletes_no_object_while_its_original_is_stopped` is expected to fail.
