# What a mirror compares, and what it may remove

2027-01-09. Current. Testers found some thirty ways in which a promotion succeeded with a copy that was not its source. [The mirror](mirror.md) only added, and its check had the same blind spots.
The rejected options below were rejected by argument.

| question | chosen | rejected, and why |
|---|---|---|
| What is compared? | `Progress` walks both sides: topics, log starts and ends, and offsets. A survey says what it could not see, and that counts as a difference | A patch for each find would leave the next blind spot |
| How far is a copy compacted? | Up to the highest hole that a sample of the source has shown, or the record that replaced one of a hole's | Fresher configs do not help: Kafka may not compact for days, and the policy may change meanwhile. No compaction at all fills a standby's disks. Halting on a missing record only reports the loss |
| May a vanished transaction be aborted? | If a comparison, as if it had been, finds every key equal | A clock misjudged both ways. Halting whenever it holds a tombstone stops sound changelogs |
| Which broker of the source is believed? | All, if they agree | The highest leader epoch shows no topic that a deposed broker has missed, nor that the others are out of reach |
| Is a group gone? | Only if it was asked for by name, twice | A listing omits groups silently, and offsets also go with their topic, whose copy keeps them |
| Has a moved group gone back? | Its offset here remembers the last that was copied | "The source's is ahead" misses a consumer that was tried out here |
| Where are troubles kept? | In the metadata | In the brokers' memory they are gone after the disaster for which they matter, and the status, the console and the metrics would each gather their own |
| How does a reversal stop writes? | It gives the topics an origin that no source has, so they are read-only copies that nothing fetches | A state of its own would need a second check on every path of writes |
| What has the second site got? | Every record below the fork is compared, and the promotion keeps a digest of when the last batch was appended | A restored site uses its leader epochs again, and may write its last records again |
| Whose is a right? | The cluster's, if it was here first or serves a promoted topic. But the source rules over one that serves only copies | "Only what it added" alone would let the first wave of a migration keep every later revocation from being followed |

## The seeded test

Its first runs from Kafka failed on seeds 2007 and 2029: after a crash of all brokers, Kafka served records again that it had deleted, since it stores log start offsets once a minute. The mirror rightly refused.
The test now lets Kafka store them before such a crash. Seeds 1000 to 1049 have held from Hawser, and 2000 to 2049 from Kafka. On `f8a60b92` it failed. Those runs came before it had rights, quotas and more crashes, which [found one more bug](bugs/lifted-denial-outlasts-the-way-back.md).
With those, seeds 4000 to 4049 have held from Kafka: 30 on `7af39a7b` and 20 on `afc8c709`.

## Not built

1. **The seeded test's** clients rest while a fault begins; the torture runs' do not.
2. **Configs** other than retention and the cleanup policy come from one broker of the source at a time, though Kafka's brokers may have different defaults.

The control of the script that hid a group granted Describe on each group by name. No mirror can tell that from its trigger, so [it now grants `*`](results/hidden-groups-control.patch).
