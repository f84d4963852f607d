# `Promise.resolve` took a signal that nothing awaited

**Mended.** Lost data.

## How it showed

A lead of an independent test of the SDKs' fixes. `Promise.resolve(flow.signal(s).catch(…))` lost a race, and its signal was neither read nor listed.

## Cause

`Promise.resolve` reads a promise's `constructor`, which is how the SDK sees an `await`.

## Fix

The SDK wraps it, as it does the combinators, so that it holds the result.

## Test

"a signal behind a catch in Promise.resolve…", in `sdks/typescript/test/revocation.test.js`.

## Cost

One more call in each `Promise.resolve` of the process.
