# Clones of whole machines can delete the objects of their stopped original

Status: open

Open. Lost data. It is what is left of [images of devices](image-of-a-device-owns-the-store.md).

**How it shows.** A cluster is stopped, and its machines are cloned with their paths, addresses and the store's credentials. The clones start first, and a topic is deleted there. An original that still runs `f8a60b92` counts as stopped, since it renews no sign.

**Why no cure is known.** The clones have the same disks, settings and store as the original would at its own start. Whatever stops them also stops deletions after every ordinary restart of a whole cluster, until an operator acts.

**Tried.** [Binding each disk's last sign to the kernel's boot id](../results/boot-id-in-the-receipts.patch), which no clone shares. Three brokers were stopped, started again and told to delete a topic; a reboot was imitated by mounting another id.

| they start | deletes today | with the patch |
|---|---|---|
| in the same boot | yes | yes |
| as clones | yes | no |
| on the original disks, after a reboot | yes | **no** |

So every power cut, and every reboot of a standalone node, would stop the deletion of objects until an operator acted. It was not kept.

**Test.** `a_clone_of_a_whole_machine_deletes_no_object_while_its_original_is_stopped` is expected to fail.
