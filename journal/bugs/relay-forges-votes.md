# A fallen machine could forge another's votes and log entries, by posing as a relay

**Mended.** Security.

## How it showed

By reading. The guide to security promised that it could not. Then [one fix](cut-link-and-restart.md) sent recovery elections, their grants and the entries for a replica that rejoins
round a bad link, and [another](best-log-behind-a-cut.md) the ballots of four voters. The guide was reworded to match.

## Cause

The receiver of a parcel believed the name on it.

## Fix

With TLS, a message for a replica that goes by a relay is signed with its machine's key, and one that is not is dropped. The signature covers the cluster,
both nodes and the message, and comes with the certificate, since the two may never have had a link. That is held to the authority and to the origin's address, as a link's is.
The guide has its promise back. Without TLS any member can link as any other, as before.

**The argument.** No rule of voting has changed. A relay can still drop, delay or repeat a signed message, as the models let any network do.

## Test

`crates/node/src/seals.rs`, and the story `a_cluster_with_tls_restarts_across_a_cut_link`, in which real nodes need what is signed to get through.

## Cost

A new kind of parcel, some 500 bytes longer. Each takes a signature and its check, on the two main threads: roughly a tenth of a millisecond with the keys
that `init-cluster` makes, and ten times that with RSA. Sound links and work pay nothing.
