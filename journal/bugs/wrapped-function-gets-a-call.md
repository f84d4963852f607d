# An effect's function can still be given a `Call` as its second argument

**Open** for the forms under [What is left](#what-is-left). Wrong answer.

## How it showed

[A new user's test](../newcomer-2.md) gave `charge(customer, amount)` to an idempotent effect in other forms. These were accepted, and got the `Call` as their amount:

- In Python, one behind a decorator that takes `*args` and lacks `functools.wraps`.
- In TypeScript, a bound method, a wrapper that takes `...args`, and `(customer, amount = 5)`. `(customer, { amount })` got `undefined`, and a handler `(amount) => …` got the state. These were tried in JavaScript, with no type checker.

## Cause

The check goes by the parameters' names and hints, which these forms hide.

## The fix

Python finds in a wrapper's source the function to which it passes `*args`, and judges that one. To refuse every such wrapper would have broken those that work.
TypeScript cannot see into a closure, so it refuses `(...args)`, a bound function of two parameters, and a second parameter with a field that a `Call` lacks. A default that is a number, a string or a boolean is kept.

## What is left

- In Python, a wrapper without `functools.wraps` whose source is missing, adds arguments, or does not call `f(*args, **kwargs)` itself.
- In TypeScript, a bound function whose second parameter has a default, a second parameter that has a name such as `options`, and in plain JavaScript a handler that leaves out its state.

## Test

`test_a_decorator_does_not_turn_an_amount_into_the_call`, in `sdks/python/tests/test_ordinary_code.py`, and one in `sdks/typescript/test/ordinary-code.test.js`. Another there, of a bound function, is expected to fail.
