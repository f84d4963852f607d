# JavaScript combinators and `catch` hid charges and signals

**Mended.** Lost data.

## How it showed

Found by an independent test of workers, and one of other systems' bug reports. `Promise.any` hid a chain that had charged and failed, `Promise.race` a call that lost to a plain promise, and a failed `Promise.all` the finished jobs of a limiter. A signal with a `catch` or a `finally` vanished. `for await` had the opposite fault: its results were named.

## Cause

The SDK guessed a combinator's winner from its members' states, and took any call of `then` for an `await`.

## Fix

A combinator notes which member settled it, and passes on nothing of the others. `catch` and `finally` pass a result on without taking it. [The design](../held-results.md) has the rules.

## Test

`tools/cases/run workers/any-hides-failed-chain`, `tools/cases/run workers/race-swallows-result`, `tools/cases/run workers/limiter-hides-charges`, `tools/cases/run workers/catch-swallows-signal`, `tools/cases/run workers/for-await-is-not-received`, `tools/cases/run reports/tracing_swallows_signal`, and `sdks/typescript/test/revocation.test.js`.

## Cost

Each promise of a workflow gets another prototype, and each member of a combinator one more reaction.
