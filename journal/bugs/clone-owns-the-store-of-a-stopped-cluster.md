# Clones of whole machines can delete the objects of their stopped original

Status: not fixed

Fixed for clones that boot, and for images on another device of the original's machine. The rest is beyond any cure. It is what is left of [images of devices](image-of-a-device-owns-the-store.md).

**How it shows.** A cluster is stopped, and its machines are cloned with their paths, addresses and the store's credentials. The clones start first, and a topic is deleted there. An original that still runs `f8a60b92` counts as stopped, since it renews no sign.

**Why it was first left open.** The clones have the same disks, settings and store as the original would at its own start. Whatever stops them also stops deletions after every ordinary restart of a whole cluster, until an operator acts.

**Tried.** [Binding each disk's last sign to the kernel's boot id](../results/boot-id-in-the-receipts.patch), which no clone shares. Three brokers were stopped, started again and told to delete a topic; a reboot was imitated by mounting another id.

| they start | deletes today | with the patch |
|---|---|---|
| in the same boot | yes | yes |
| as clones | yes | no |
| on the original disks, after a reboot | yes | **no** |

So every power cut, and every reboot of a standalone node, would stop the deletion of objects until an operator acted. It was not kept at first. That traded the only copy of records for convenience.

**Fix.** Each disk's last sign names the kernel's boot. A broker whose machine has rebooted is *blank*: it votes neither way. The patch had it vote as a copy, so that the reboot of one machine in two, or of two in three, would have needed an operator.
Now one broker that has not rebooted vouches for the rest. Otherwise `hawser claim-store` ends the wait, with no restart. A file of level 5 names no boot, so its age is compared with the machine's uptime.

**Fix, for a container on the original's own host.** It has the same boot id, and can have the same paths and addresses. But its image is another device, so the sign now names the device's number too.
A disk that comes back under another number, as a volume that is attached again may, counts as rebooted.

**Proof for the rest.** A clone that keeps the kernel's memory has the original's boot id, device numbers, files, settings and store. So has an image that is attached in the original's place, under its number.
Its broker then reads just what the original's would at a plain restart, and must decide the same. To stop it is to need an operator after every restart of the processes. It is found out once both have run.

**Tests.** `a_clone_of_a_whole_machine_deletes_no_object_while_its_original_is_stopped`, `an_image_on_another_device_of_the_same_machine_counts_as_rebooted`, `one_machine_that_has_not_rebooted_vouches_for_the_others`, `the_store_cannot_be_claimed_while_another_process_signs_as_the_broker`.
