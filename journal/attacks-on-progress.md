# Attacks on progress

Someone who wrote none of [the batches from the ingress](bug-seniority.md), [the trial of windows](bug-narrow-outside.md) or
[the credit for a cold start](bug-cold-start-refused.md) tried to wedge a cluster with them. Halts at a start are among
[the attacks on saved work](attacks-on-saved-work.md).

## What succeeded

- [A stuck first HTTP thread held the others' refusals](bug-first-thread-holds-refusals.md). It is mended.
- [A flood after a short outage of the outside](bug-flood-after-outage.md). It is open, and passes by itself.

## What was tried in vain

| attack | how much |
|---|---|
| Batches during a split of their home and the death of its leader (`scenarios/seniority.rs`) | 500, each answered |
| Refusals that outlast an overload in which the outside was down for 1 to 20 s | None, 3 s after the load fell |
| The independent check's `overload-alone`, `overload-faults`, `short`, `silences`, and `peak-backlog` at 1,000 a second | Each passed, once. |
| Its `overload-six` | It passed twice, and failed once with a goodput of 66% in the flood, where 70% is asked. The host was noisy in all three. The build before these changes passed twice. |
| Its `overload-room` | Once, on a noisy host. No promise was broken, but it failed because the clients could not send one of the bursts. |
| `checks/stories/run get_in_first`, on two cores | Four times. Seniors got in on all 274 tries. |

Those two failures are not explained by more than the noise, so run both scenarios on a quiet host.

Only read, with no finding: what a hostile client can make a home remember (200,000 digests and 50,000 invitations, which lapse), and whether an idle
cluster can go on refusing (shedding ends a second after the last refusal, and a window two seconds after it was last full). A client with a token can
repeat one senior id to use up the invitations of its batches, but that is no worse than its flood.
