/** What an operator can do to runs. `docs/operating/repair.md` has the rules, which are all the cluster's. */

import { type Json, stringify } from "./json.js";
import { write } from "./schema.js";
import type { Step } from "./service.js";

/** The step, its name as `service/name`, or its number in the run's history. */
export type StuckStep<Out = unknown> = Step<never, Out> | string | number;

/** An outcome for a stuck step. With `inDoubt`, the step may have acted, and the run's ending is to say so. */
export type Settlement<Out = unknown> = { step: StuckStep<Out> } & (
  { result: NoInfer<Out> } | { failure: string; inDoubt?: boolean }
);

export interface ForkOptions {
  /** The first step to run again. Without it, only the steps that were undone and those that ended the run do. */
  fromStep?: number | undefined;
  /** All the steps that are undone. A refusal says when this is needed. */
  undone?: readonly number[] | undefined;
}

export type Repair = "retry" | "cancel" | "kill" | { settle: Settlement } | { fork: ForkOptions };

/** What came of the repair of one run. */
export interface Repaired {
  workflow: string;
  id: string;
  /** `ended` means that the run was over. After `unknown`, it is safe to ask again. */
  outcome: "done" | "ended" | "refused" | "unknown";
  /** The id of its fork. */
  fork?: string;
  reason?: string;
}

/** The last segment of its route, and its body. */
export function requestOf(repair: Repair): { word: string; body?: string } {
  if (typeof repair === "string") return { word: repair };
  if ("settle" in repair) return { word: "settle", body: stringify(settlementOf(repair.settle)) };
  const { fromStep, undone } = repair.fork;
  return { word: "fork", body: stringify({ from_step: fromStep ?? null, undone: undone ? [...undone] : null }) };
}

function settlementOf(settlement: Settlement): Json {
  const { step } = settlement;
  const name = typeof step === "object" ? step.name : step;
  if ("result" in settlement === "failure" in settlement) throw new TypeError("give either `result` or `failure`");
  if ("failure" in settlement)
    return { step: name, failure: settlement.failure, in_doubt: settlement.inDoubt ?? false };
  return { step: name, result: write(typeof step === "object" ? step.output : undefined, settlement.result) };
}
