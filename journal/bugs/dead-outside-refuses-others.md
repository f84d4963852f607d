# One dead outside got workflows refused that did not need it

**Mended.** Hang.

## How it showed

A service had two effects, mail and payment, and the mailer was dead. Beside 2,000 mails a second, every payment was refused after 25 s.
If one workflow did both, rare payments were refused from the start.

## Cause

A home kept silence by shard. Each payment that came back showed the shard to be well, so mail was let in until the home was full.
With few payments the shard counted as silent, and the mail took every probe.

Probes themselves stay until they are answered. At four a second, they filled a home in some hours, behind a stopped shard too.

## Fix

A home also keeps silence for each effect of a shard. A workflow whose first chains need a silent one is refused once the bound
for stranded runs is reached, and probes for that effect, not for the shard. Probes are at least a 256th of the silence apart,
so a day of it adds under 2,000.

## Test

The two stories `mail_for_a_dead_outside_…` in `crates/simulator/tests/features/stuck_homes.rs`, and the unit test in `admission/silence.rs`.

## Cost

After a long silence, a home whose waiting runs are all stuck on something else as well takes up to a 256th of that time to learn of the return.
