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

## Tokens

`jsonwebtoken` checks them, on the threads that hash passwords, and `reqwest` fetches the keys. Both use aws-lc-rs, as TLS and the object store do.

| case | what happens | why |
|---|---|---|
| An unknown key | The login waits for one fetch that begins after it. Fetches are at least 2 s apart | A rotation fails no login, and strangers cannot flood the issuer |
| The same, and the fetch fails | The connection closes unanswered | Java takes a refusal as fatal, and fails its writes |
| The issuer is down at a start | The node starts | Otherwise its outage would stop replication, and every other listener |
| A token has expired | No leeway, though `nbf` gets 30 s | A lifetime in the past would have clients re-authenticate without end |

Keys are not stored, so a node that restarts during the issuer's outage takes no token until that ends. `file:///` serves teams that cannot accept this.
A connection with a token reads the clock once for each request. Others test one pointer.

## Certificates

PKCS#12, DER and encrypted keys are turned into PEM in memory, by `p12-keystore` and `pkcs8`. rustls refuses certificates of version 1, and those that are trusted by
themselves. OpenSSL would take both, at the price of a second TLS library. Neither kind has a chain, so `tls/client_trust.rs` checks them with a comparison or one signature, and the dates.
Writing it showed that rustls lets any listed certificate sign others, so a client whose own certificate was listed could have become any user. Now only authorities do.

A wrong guess: that the command line's second connection to a bootstrap address reaches the same broker. Behind a load balancer it does not, so a request that is refused as
misdirected is sent once more, to the broker's advertised address.

With an RSA key of 2,048 bits, a handshake took 1.61, 1.61 and 1.80 ms of its thread's CPU with ring, and 1.10, 0.96 and 0.90 ms with aws-lc-rs (`openssl s_time -new`, in turns, on a busy machine). The cost of each byte was not compared.

## The manual, followed from the package

A script ran the blocks of the pages on deploying, security and monitoring as they stand, in four network namespaces: three nodes, and a client behind port mapping. The nodes were started with the unit's user but without systemd.
Its first run found what no test had: [an abort at exit](bugs/exit-aborts-during-a-handshake.md). With the package of `ca4ab89d`, twice:

| step | outcome |
|---|---|
| Install the .deb, start three nodes, and add an outside listener | Both networks wrote and read |
| Bring in TLS and OAuth in two rolling restarts, while kcat writes about 100 records a second | No write failed. Tokens of three kinds read all 2,719 records, and all 2,606 |
| Find the noisiest client with `hawser top`, and give it 100 kB/s on each broker | It fell from 1.7 MB/s to 291 and 290 kB/s, with no failed write. In the second run, a quiet client of the same user kept its 6 kB/s |
