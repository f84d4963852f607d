/** Tidewater's SDK for TypeScript: services, workflows, a worker to serve them, and a client of the HTTP API. */

export {
  Client,
  ClientError,
  Conflict,
  Mismatch,
  NoReply,
  NotFound,
  Rejected,
  RunFailed,
  Unavailable,
} from "./client.js";
export type { ClientOptions, Delivery, RunOptions, Status, Unsuccessful } from "./client.js";
export { type Cluster, loadCluster } from "./cluster.js";
export { Cancelled, Failure, TimedOut } from "./failure.js";
export type { FailureKind, FailureOptions, Logger } from "./failure.js";
export type { CallOptions, Chain, ChildOptions, Flow, Retry, Side, StepOptions } from "./flow.js";
export type { History, RunEvent, RunFilter, Runs, RunState, RunSummary, StepRecord } from "./history.js";
export { BadValue, type Integer, type Json } from "./json.js";
export { withLocalCluster } from "./local.js";
export type { FailedItem, KeyedMapOptions, MapOptions } from "./map.js";
export { currentCall, type FunctionOptions, type PlainStep, type PlainStepOptions } from "./plain.js";
export type { Task } from "./task.js";
export type { Asked, Question } from "./questions.js";
export type { ForkOptions, Repair, Repaired, Settlement, StuckStep } from "./repairs.js";
export { retiring, type Schema } from "./schema.js";
export type { Schedule, ScheduleSettings } from "./schedules.js";
export { elsewhere, question, service, signal, stream, view } from "./service.js";
export type {
  AtMostOnce,
  Call,
  Elsewhere,
  HandlerOptions,
  Idempotent,
  Limit,
  Limiter,
  RowOptions,
  Schemas,
  Service,
  Signal,
  Step,
  View,
  Workflow,
  WorkflowOptions,
} from "./service.js";
export type { Counter, Pool, Row, State, Table } from "./state.js";
export type { Stream, StreamEvent } from "./streams.js";
export { Refused, serve, type ServeOptions, Worker, type WorkerOptions } from "./worker.js";
