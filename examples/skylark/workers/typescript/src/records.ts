/** Booking codes, and the names of a checkout's records. Both are spelled as the Rust services spell them. */

import type { State } from "tidewater";

const MORE = "23456789ABCDEFGH";
const LAST = "JKLMNPQRSTUVWXYZ";

/**
 * Spells out the run's id, so codes are unique with no shared counter and no luck. Each of the id's three numbers is
 * written in base 16, with its last digit from a second alphabet. The offset gives a code six characters at least.
 */
export function bookingCode(state: State): string {
  let code = "";
  for (const [index, part] of state.runId.split(".").entries()) {
    let number = BigInt(part) + (index === 2 ? 0x1000n : 0n);
    for (; number >= 16n; number /= 16n) code += MORE.charAt(Number(number % 16n));
    code += LAST.charAt(Number(number));
  }
  return code;
}

/**
 * Records are kept for good, but an id is free again after its retention, so a name also has the run. A step whose key
 * is the checkout's id leaves that out.
 */
export function recordName(state: State, checkout = ""): string {
  return `${checkout}/${bookingCode(state)}`;
}
