# Two replicas that never restarted waited for the caller of an override that had died

**Mended.** Hang.

## How it showed

In the simulator, one replica was cut off and a second had restarted. An override made that one stand, the third granted it, and the caller died. When the cut healed, the two that
were left elected a leader, and the shard still stood until the caller was back, or until a second override.

## Cause

The grant left a term that had leapt, and the election was held above it. A trusted replica takes such a leap for a sign that it [may have missed an override](failed-elections-pass-for-override.md),
and rejoins. That takes both the others.

## Fix

A replica keeps its trust under a leader that asked it for an ordinary vote in that term, with a log whose last term shows no such leap.

**The argument.** An override that was won leaves an entry with a leapt term, in every log that follows from it. That leader's log had none, and it won no override, so it has given nothing up.
It is followed just as it would have been had the terms not leapt. An append that contradicts a commit, or word of an override, still ends the trust. The model has always let a trusted replica follow any leader.

If the caller had won before it died, the replica that it left out does have to rejoin. The shard then needs the caller, or a second override.

## Test

`scenarios/overriding.rs`: `two_replicas_that_never_restarted_do_without_the_caller_of_an_override_that_died_as_it_was_granted`.

## Cost

None.
