/** What the operator's routes tell of runs. `docs/operating/history.md` describes each field. */

import type { Json } from "./json.js";
import type { Workflow } from "./service.js";

export type RunState = "running" | "cancelling" | "paused" | "killing" | "succeeded" | "failed" | "cancelled";

/** A run must pass every filter that is given. Its time is that of its end or, until it has one, of its start. */
export interface RunFilter {
  id?: string;
  workflow?: Workflow<never, unknown>;
  state?: RunState | "sleeping" | "stuck";
  ended?: boolean;
  labels?: Record<string, string>;
  since?: Date;
  until?: Date;
}

/** One run, as a search finds it. */
export interface RunSummary {
  workflow: string;
  id: string;
  state: RunState;
  /** Its state for people, in the application's words if it has a label `status`. */
  status: string;
  isSleeping: boolean;
  isStuck: boolean;
  reason: string | undefined;
  waitingFor: string[];
  started: Date | undefined;
  ended: Date | undefined;
  labels: Record<string, string>;
  rollbacks: number;
  /** The steps that an operator may settle, if there are any. */
  stuckSteps?: { position: number; name: string }[];
}

/** What a search has found. Only a list that may not be whole has either of these properties. */
export interface Runs extends Array<RunSummary> {
  /** Runs that ended during the search may be missing: thousands did, or a home's clock is over a minute behind. */
  incomplete?: true;
  /** The shards that did not answer. They have no workflow now, but may have runs of an earlier build. */
  silent?: string[];
}

/** One step of a history. Each try of a retry is a step of its own. */
export interface StepRecord {
  name: string;
  outcome: "succeeded" | "failed" | "in_doubt" | "not_run" | "under_way" | "left_running";
  attempts: number;
  error: string | undefined;
  lastCallError: string | undefined;
  childId: string | undefined;
  sent: Date | undefined;
  returned: Date | undefined;
  /** Its outcome is one that an operator gave it. */
  settled?: true;
  /** The run is a fork, and did not send this step. */
  reused?: true;
  /** This and the next two come only with `values`. A chain has only its first input and its last result. */
  key?: string;
  input?: Json;
  result?: Json;
}

/** A signal, a timer, a rollback, or anything else in a history that is not a step. */
export interface RunEvent {
  kind: string;
  what: string;
  time: Date | undefined;
}

/** What a run has done. */
export interface History {
  run: RunSummary;
  /** False for a run that ended under a version without histories. The rest is then empty. */
  isKept: boolean;
  input: Json | undefined;
  output: Json | undefined;
  steps: StepRecord[];
  events: RunEvent[];
  /** Why its steps have no values, though those were asked for. */
  noValues?: string;
}

type UnixMicros = number | bigint | null;

const OPTIONAL = ["settled", "reused", "key", "input", "result"] as const;

interface WireStep extends Pick<StepRecord, "name" | "outcome" | "attempts" | (typeof OPTIONAL)[number]> {
  error: string | null;
  last_call_error: string | null;
  child?: { id: string };
  sent_unix_micros: UnixMicros;
  returned_unix_micros: UnixMicros;
}

interface WireRun extends Pick<RunSummary, "workflow" | "id" | "state" | "status" | "labels" | "rollbacks"> {
  sleeping?: boolean;
  stuck?: boolean;
  reason: string | null;
  waiting_for: string[];
  stuck_steps?: { position: number; name: string }[];
  started_unix_micros: UnixMicros;
  ended_unix_micros: UnixMicros;
  history?: {
    input: Json;
    output?: Json;
    steps: WireStep[];
    no_values?: string;
    events: { kind: string; what: string; unix_micros: UnixMicros }[];
  };
}

/** A filter that is not known is passed on, so that the cluster refuses it. */
export function queryOf({ workflow, state, labels = {}, since, until, ...rest }: RunFilter): URLSearchParams {
  const query = new URLSearchParams({ state: state ?? "any" });
  const plain = { workflow: workflow?.name, since: since?.toISOString(), until: until?.toISOString(), ...rest };
  for (const [name, value] of Object.entries(plain)) if (value !== undefined) query.set(name, String(value));
  for (const [name, value] of Object.entries(labels)) query.append("label", `${name}:${value}`);
  return query;
}

function dateOf(time: UnixMicros): Date | undefined {
  return time === null ? undefined : new Date(Number(time) / 1000);
}

export function summaryOf(answer: unknown): RunSummary {
  const run = answer as WireRun;
  return {
    workflow: run.workflow,
    id: run.id,
    state: run.state,
    status: run.status,
    isSleeping: run.sleeping ?? false,
    isStuck: run.stuck ?? false,
    reason: run.reason ?? undefined,
    waitingFor: run.waiting_for,
    started: dateOf(run.started_unix_micros),
    ended: dateOf(run.ended_unix_micros),
    labels: run.labels,
    rollbacks: run.rollbacks,
    ...(run.stuck_steps && { stuckSteps: run.stuck_steps }),
  };
}

function stepOf(step: WireStep): StepRecord {
  return {
    name: step.name,
    outcome: step.outcome,
    attempts: step.attempts,
    error: step.error ?? undefined,
    lastCallError: step.last_call_error ?? undefined,
    childId: step.child?.id,
    sent: dateOf(step.sent_unix_micros),
    returned: dateOf(step.returned_unix_micros),
    ...Object.fromEntries(OPTIONAL.filter((name) => name in step).map((name) => [name, step[name]])),
  };
}

export function historyOf(answer: unknown): History {
  const { history } = answer as WireRun;
  return {
    run: summaryOf(answer),
    isKept: history !== undefined,
    input: history?.input,
    output: history?.output,
    steps: history?.steps.map(stepOf) ?? [],
    events: history?.events.map(({ kind, what, unix_micros }) => ({ kind, what, time: dateOf(unix_micros) })) ?? [],
    ...(history?.no_values !== undefined && { noValues: history.no_values }),
  };
}
