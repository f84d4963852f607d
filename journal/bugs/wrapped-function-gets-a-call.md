# An effect's function can still be given a `Call` as its second argument

**Open.** Wrong answer.

## How it showed

[A new user's test](../newcomer-2.md) gave `charge(customer, amount)` to an idempotent effect in other forms. These were accepted, and got the `Call` as their amount:

- In Python, one behind a decorator that takes `*args` and lacks `functools.wraps`.
- In TypeScript, a bound method, a wrapper that takes `...args`, and `(customer, amount = 5)`. `(customer, { amount })` got `undefined`, and a handler `(amount) => …` got the state. These were tried in JavaScript, with no type checker.

## Cause

The check goes by the parameters' names and hints, which these forms hide.

## Test

`test_a_decorator_does_not_turn_an_amount_into_the_call`, in `sdks/python/tests/test_ordinary_code.py`, and one in `sdks/typescript/test/ordinary-code.test.js`.
