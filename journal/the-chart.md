# A chart for production

2027-01-10. Current.

A trial as a platform team found that Prometheus got 401, that no node had a rack, and that a drain evicted the next broker while 37 partitions were behind, which refused writes for 7 s.

## Passwords over HTTP

Prometheus and browsers send the password itself, which is taken only over TLS, and the HTTP port had only the main listener's certificate.

| option | why not |
|---|---|
| TLS on the main listener | Every existing client of `hawser:9092` breaks. It is offered, as `tls.everywhere` |
| TLS on a new main listener, and 9092 as a named one | During the rolling restart, clients cannot reach the brokers that lack that name |
| Offer `PLAIN`, or serve `/metrics` to strangers | Passwords in the clear, or every topic's name |
| **The port takes another listener's certificate** | Chosen: one line, and the chart's new listener also gives clients TLS |

That listener is set by the pod's arguments. In the ConfigMap, an old pod whose container restarted would have read of a certificate that it had not mounted.

## Readiness

A probe that waits only once, after a start, would let a drain go on while a slow disk is out of its ISRs. So `/ready?in-sync` never latches.
Then all pods can be unready at once, so the Services publish unready pods too. The price is that a client may first bootstrap at a pod that is down, and must try again.
Offline partitions do not count, and pods start in parallel, so nothing in a whole cluster's start waits for readiness. Plain `/ready` is unchanged.

`hawser may-stop` asks the controller, which looks only at under-replicated partitions. The status lists the brokers that are *spare*, and not those that are needed: an older controller, or a lower feature level,
then gives an empty list, which means "wait". The chart's rolling restart still waits for full health, since it must also work in pods of the earlier release.

## Zones

The image has no shell or `kubectl`, and an init container would need a second image and a right on all machines. Kubernetes 1.35 copies the zone to the pod's labels.
Older ones get a list, `racks`. The newest server that we could install is 1.34, where the test turns that feature on. It first saw no zones, since its binding did not say that the target was a Node.

## Not tried

A scheduler, a kubelet, a real eviction, and the Prometheus Operator, so the PodMonitor has met no schema. The test scrapes with `curl`, using the same login, authority and server name.
