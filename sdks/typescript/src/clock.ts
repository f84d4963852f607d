/** Shows whether some code depends on the clock, which two calls in one millisecond would not. */

/** Over a year, and no whole number of any unit. */
const LEAP_MS = 34_567_891_234;
/** A maker of ids may spin until the clock has passed its last one. */
const MOST_LOOKS = 1_000_000;

/** Calls the code as if it were much earlier. */
export function atAnotherTime<T>(code: () => T): T {
  return atTime(Date.now() - LEAP_MS, code);
}

/** Calls the code while the clock stands still. */
export function atTime<T>(time: number, code: () => T): T {
  const native = Date;
  let looks = 0;
  const now = (): number => {
    if (++looks > MOST_LOOKS) throw new Error("the code waits for the clock, which stands still");
    return time;
  };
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
