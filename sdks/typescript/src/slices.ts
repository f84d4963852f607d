/**
 * Shares one slice of each turn of the event loop among all replays, so that pings and other work get in between. One
 * replay goes on at a time, since the time that its code takes is known only once that has come to rest.
 */

const SLICE_MS = 20;

const waiting: (() => void)[] = [];
let endsAt: number | undefined;
let isTaken = false;

/** Calls back when it is this replay's turn, which lasts until `endTurn`. */
export function awaitTurn(goOn: () => void): void {
  waiting.push(goOn);
  passOn();
}

export function hasTime(): boolean {
  return endsAt !== undefined && performance.now() < endsAt;
}

export function hasReplays(): boolean {
  return isTaken || waiting.length > 0;
}

export function endTurn(): void {
  isTaken = false;
  passOn();
}

function passOn(): void {
  if (isTaken || waiting.length === 0) return;
  if (endsAt === undefined) {
    endsAt = performance.now() + SLICE_MS;
    setImmediate(() => {
      endsAt = undefined;
      endTurn();
    });
  } else if (!hasTime()) {
    return;
  }
  isTaken = true;
  waiting.shift()?.();
}
