# What a mirror does where it cannot know

An outside review found that a reversal deleted records which no plan had listed, and that a promotion passed what it could not see. Each case had a warning in the runbook, or a proof that two situations look alike.
Such a proof shows that the command cannot tell them apart. It does not show that it must take the harmless one for granted. Nothing here was timed, since none of it is on the path of a record.

## A reversal sets topics aside

| option | verdict |
|---|---|
| Copy the records beyond the fork to `*.log.aside` files, as an unclean election does | It keeps only what the comparison suspects, and the comparison was the thing that had been wrong. Copying whole logs takes as much space again at 40 MB/s a replica, and the files are neither replicated nor readable by a client |
| Keep the deleted replicas on their disks, outside the metadata | Nothing would repair, move or count them, and a tiered topic's objects would be purged |
| **Rename the topic** | One record. It stays replicated, scrubbed and tiered, `hawser consume` reads it, and `topic delete` ends it |

Hawser had no renaming, and a name is more than a label. Each of these needed a line:

- The old name must be freed as by a deletion: held until every broker has heard, counted among the revocations, and marked as reused for old producers.
- ACLs go by name. A user who may read `*` but not `scans` could have read `__replaced.scans.7`. So no ACL applies to such a name.
- A pattern subscription would have read everything again. The name has a prefix and a suffix, the topic is listed as internal, and the broker's own patterns skip it. librdkafka's `^.*` still matches it in a cluster without logins, as it does `__consumer_offsets`.
- A transaction that was open used to end because its topic was gone. Now its marker must be taken, although the topic is read-only.

The price is disk space for two copies until the operator deletes one. We did not let it expire, since it may hold the only copy of acknowledged records.

The plan is kept in the controller's notes, and compared by the function that `elect-unclean` uses. It has a note of its own, so that neither command's plan is consent for the other. A token to be passed from the plan to the command would have needed no state, but two commands would then ask for consent in two ways.

## A promotion refuses while something may be hidden

Refusing whenever a disk of the source is silent would stop every move from a cluster with one dead broker, which is when people want to move. Kafka before 4.0 does not even list its dead brokers.
So there is a second proof. Rights depend only on which ACLs match a name. The mirror asks about one name for each ACL, and one for the rest; if the user may describe them all, nothing can be hidden on any disk.

A share or Streams group is acknowledged by name at the promotion. An option of `create` would have meant deleting the mirror to add it, and a regular expression without lookahead cannot leave one name out.

## The source is watched, and not closed

| option | verdict |
|---|---|
| Refuse unless the source denies Write | Impossible for a source without ACLs, and for a tenant who may not change them. Super users pass it anyway |
| Close a Hawser source's topics | The mirror's user only reads there. And promoting a rehearsal's copy during a quiet moment would stop production, from another cluster |
| **Watch the source's end offsets until the mirror is deleted** | Works for Kafka too, with the rights that the mirror has. The stray records are safe at the source, and the status names them |

After a forced promotion the source is known to have more. So only growth since a broker first saw it again counts.
