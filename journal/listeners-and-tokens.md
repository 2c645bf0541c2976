# Listeners, tokens and certificates

A team that tried Hawser could serve clients inside its network or outside it, but not both. Behind port mapping the command line failed, since it
guessed the HTTP port. Logins could be turned on only by stopping every node. None of the choices below was made by measurement: each is off the path of a record.

## Listeners

The settings that existed describe the *main* listener, and `[listeners.NAME]` adds others. A named one inherits nothing. With inheritance, securing the
main listener would have changed the others unseen, and an outside listener usually has a certificate from another authority anyway.

Brokers register their named addresses, and a connection carries one byte that says which listener it came to. Metadata, FindCoordinator, DescribeCluster and the
leader hints of Produce and Fetch go by it. A broker that lacks the listener is left out, and its partitions have no leader there.

Beside a listener with logins, an open one's clients are `ANONYMOUS`. Kafka binds that user by ACLs at once, so a forgotten `super.users` fails every old client.
Here `security.allow_unauthenticated`, which any open cluster on a network already has, keeps it a super user. Removing that setting binds it.

## How the command line reaches the HTTP interface

| option | why not, or why |
|---|---|
| `advertise.http` for each listener | A second mapped port for each broker, which also exposes the console and the metrics |
| A private Kafka request that wraps the admin calls | A second path for authorization, limits and every route |
| **HTTP on the Kafka port** | Chosen. `GET ` and `POST` are impossible frame lengths, so they are noticed only where a frame was already refused |

There the node serves only paths that end in its boot nonce, which only a Kafka client can learn. So a browser gets nothing, and the listener's own logins apply.

## Securing the links between nodes

Each of the secret and TLS can be optional for one rolling restart: a node then tries the strongest link first, and takes either kind. One switch for both was
rejected, since a cluster that has a secret would have dropped it while TLS came in.
