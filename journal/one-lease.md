# One lease

2027-01-08. Current.

## The problem

Two mechanisms kept a cut-off broker from going by old metadata. A lease covered users and ACLs, on Kafka's port, in clusters with logins. Notes of each deleted topic's holders kept its name taken.
Both took a refused connection for a death. On real processes, a firewall that answered with resets kept a deleted user working for as long as the test ran. Three more bugs lay between the two mechanisms.

## Options

| | cures | costs |
|---|---|---|
| A lease from the controllers alone | all four | no traffic 10 s after the controllers stop, which breaks P36 |
| A round to most brokers for each request | those, and [the frozen machine](bugs/frozen-broker-serves-a-revoked-user.md) | measured earlier: 3.2 ms for 2.8, and 118 messages a round among 60 brokers |
| A lease that any word from most brokers renews | all four | the controller cannot know whether a silent broker is being renewed, so every change waits 12 s for as long as any broker is down |
| **A lease that most brokers renew only while they hear no controller either** | all four | a change waits only in the 12 s after a broker falls silent, or after a takeover |

The last was already built for users, so it was extended to every cluster, both ports and deletions. A broker that hears its peers, but no controller that they hear, stops serving under it. It has been fenced by then, and leads nothing.

## What went, and what came

The notes `Ended` and `Deletion` went, with all that knew a deleted topic's holders. The controller now keeps one number, the index up to which the log is in force. A new controller holds every name that was ever deleted until its own takeover is in force, so nothing is stored.
Brokers compare one count, of changes to users and deletions of topics. The deletions needed no new field: they are the topic ids issued, less the topics that exist.

## Wrong guesses

- That "serves no client" could be meant literally without logins. The `hawser` command finds the HTTP port through Kafka's, and is needed most when most nodes are down. So a broker without its lease still describes itself, and no topic.
- That a broker may close its connections the moment its lease ends. A machine that was suspended for 46 s ended every broker's lease at once, for a fraction of a second, and kcat and KafkaJS died of it. After such a leap, requests now wait for the renewal.
- That a held name should be refused at once. Stock admin clients do not retry that, and in Kafka a topic can be made again beside a dead broker. So the request waits.
