/** Shows whether some code depends on the clock, which two calls in one millisecond would not. */

/** Over a year, and no whole number of any unit. */
const LEAP_MS = 34_567_891_234;

/** Calls the code as if it were much earlier. */
export function atAnotherTime<T>(code: () => T): T {
  return atTime(Date.now() - LEAP_MS, code);
}

/** Calls the code while the clock stands still. */
export function atTime<T>(time: number, code: () => T): T {
  const native = Date;
  const now = (): number => time;
  globalThis.Date = new Proxy(native, {
    construct: (target, parameters) => Reflect.construct(target, parameters.length ? parameters : [now()]) as Date,
    get: (target, property) => (property === "now" ? now : (Reflect.get(target, property) as unknown)),
  });
  try {
    return code();
  } finally {
    globalThis.Date = native;
  }
}
