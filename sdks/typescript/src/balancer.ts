/**
 * Spreads a client's requests over the ingresses, and keeps them away from one that is unfit or silent.
 *
 * It is round-robin with outlier ejection. A wait alone proves nothing, since a workflow may take long and the client
 * may itself have stalled. So an ingress is silent only if it ignores a probe that another one answers. Leaving it is
 * paid for from a retry budget, so that the repeats cannot overload the other ingresses.
 */

import type { Agent } from "node:http";
import { setImmediate, setTimeout as sleep } from "node:timers/promises";

/** An ingress is probed after so long without an answer, and then has as long again. */
const QUIET_MS = 50;
const LONGEST_BETWEEN_LOOKS_MS = 1000;
const [FIRST_BETWEEN_TRIALS_MS, LONGEST_BETWEEN_TRIALS_MS] = [250, 5000];
/** A probe that needs a new connection under TLS takes three round trips, where the other may have taken one. */
const ROUND_TRIPS_OF_A_PROBE = 3;
/** In the budget's unit, which is what one answer earns. */
const PRICE_OF_LEAVING = 5;
const [FIRST_BUDGET, LARGEST_BUDGET] = [100 * PRICE_OF_LEAVING, 10_000 * PRICE_OF_LEAVING];

function clamp(value: number, least: number, most: number): number {
  return Math.min(Math.max(value, least), most);
}

export class Ingress {
  heardAt = -Infinity;
  /** The open question whether it is alive. It gives whether any answer came. */
  probe: Promise<boolean> | undefined;
  suspectSince: number | undefined;
  nextTrial = 0;

  constructor(
    readonly url: URL,
    readonly agent: Agent,
  ) {}

  /** The pause between trials grows with the trouble, since each trial delays a request. */
  suspect(): void {
    const now = performance.now();
    this.suspectSince ??= now;
    this.nextTrial = now + clamp(now - this.suspectSince, FIRST_BETWEEN_TRIALS_MS, LONGEST_BETWEEN_TRIALS_MS);
  }
}

export class Balancer {
  #last: Ingress | undefined;
  #budget = FIRST_BUDGET;

  constructor(
    readonly all: readonly Ingress[],
    private readonly probe: (ingress: Ingress) => Promise<boolean>,
  ) {}

  /** The next ingress in turn that is not suspect. A suspect one gets a request now and then, as a trial. */
  pick(mayBeTrial: boolean): Ingress {
    const [others, now] = [this.#after(this.#last), performance.now()];
    const chosen = others.find((it) => it.suspectSince === undefined || (mayBeTrial && it.nextTrial <= now));
    this.#last = chosen ?? others[0];
    if (this.#last.suspectSince !== undefined) this.#last.suspect();
    return this.#last;
  }

  /** The first other ingress that is not suspect, or else the very next. */
  pickAfter(ingress: Ingress): Ingress {
    const others = this.#after(ingress);
    return others.find((it) => it !== ingress && it.suspectSince === undefined) ?? others[0];
  }

  /** The cluster has answered there, and not with the advice to go elsewhere. */
  noteAnswer(ingress: Ingress): void {
    ingress.suspectSince = undefined;
    this.#budget = Math.min(this.#budget + 1, LARGEST_BUDGET);
  }

  /** Calls `leave` if a try that has just been sent should leave this ingress. Gives what ends the watch. */
  watch(ingress: Ingress, leave: () => void): () => void {
    const sent = performance.now();
    const look = async (): Promise<void> => {
      const isSilent = performance.now() >= ingress.heardAt + QUIET_MS && (await this.#isSilent(ingress));
      if (!timer) return;
      if (isSilent) ingress.suspect();
      if (isSilent && this.#budget >= PRICE_OF_LEAVING) {
        this.#budget -= PRICE_OF_LEAVING;
        leave();
      } else {
        timer = lookLater();
      }
    };
    const lookLater = (): NodeJS.Timeout =>
      setTimeout(() => void look(), clamp((performance.now() - sent) / 4, QUIET_MS, LONGEST_BETWEEN_LOOKS_MS));
    let timer: NodeJS.Timeout | undefined = lookLater();
    return () => {
      clearTimeout(timer);
      timer = undefined;
    };
  }

  async #isSilent(ingress: Ingress): Promise<boolean> {
    const [asked, other] = [performance.now(), this.pickAfter(ingress)];
    const own = this.probe(ingress).then(() => "ended" as const);
    const first = await Promise.race([own, this.probe(other)]);
    if (first === false) other.suspect();
    if (first !== true) return false;
    const patience = Math.max(QUIET_MS, ROUND_TRIPS_OF_A_PROBE * (performance.now() - asked));
    // After a stall of this process, timers run before the sockets are read.
    const late = sleep(patience, undefined, { ref: false }).then(() => setImmediate("late" as const));
    // A probe that has failed says nothing against a connection that is open.
    return (await Promise.race([own, late])) === "late" && ingress.heardAt < asked;
  }

  #after(ingress: Ingress | undefined): [Ingress, ...Ingress[]] {
    const place = ingress ? this.all.indexOf(ingress) + 1 : 0;
    return [...this.all.slice(place), ...this.all.slice(0, place)] as [Ingress, ...Ingress[]];
  }
}
