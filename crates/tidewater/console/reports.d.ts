// The parts of the operator's routes that the console reads. The Rust types in `http::reports` describe each field.

export interface Overview {
  nodes: NodeOverview[];
  shards: Shard[];
  advice: string[];
  trouble: Trouble;
  workers: {
    workers: { id: string; sdk: string; build: string; services: string[]; endpoints: string[] }[];
    unserved: { service: string; endpoint: string }[];
    silent: string[];
  };
  duration_bounds_ms: number[];
  durations: Record<string, Record<string, { counts: number[] }>>;
}

export interface NodeOverview {
  name: string;
  machine: string;
  zone: string;
  unwell: string | null;
  figures: {
    started_unix_micros: number;
    refused_last_second: number;
    disk_size_bytes: number;
    disk_free_bytes: number;
    disk_warning: string | null;
  } | null;
}

export interface Shard {
  name: string;
  /** Those that lie in a shard which services share. */
  instances?: string[];
  state: string;
  problems: string[];
  leader: string | null;
  incarnation: number;
  replicas: string[];
  waiting_for?: string[];
  unsaved_entries: number;
  undecided_actions: number;
}

export interface Trouble {
  failing_effects: { effect: string; failing_calls: number; last_error: string }[];
  paused: number;
  stuck: number;
  runs: { workflow: string; id: string; state: string; reason: string }[];
  workflows: Record<string, Record<string, number>>;
  effects: Record<string, { open: number; failing: number }>;
  silent: string[];
}

export interface Runs {
  workflows: Run[];
  next: string | null;
  silent?: string[];
}

export interface Run {
  workflow: string;
  id: string;
  state: string;
  status: string;
  stuck?: boolean;
  reason: string | null;
  waiting_for: string[];
  awaited_signals?: string[];
  stuck_steps?: { position: number; name: string }[];
  started_unix_micros: number | null;
  ended_unix_micros: number | null;
  labels: Record<string, string>;
  rollbacks: number;
  unread_signals?: { name: string; id: string }[];
  leftovers?: string;
  history?: History;
  no_history?: string;
}

export interface Repaired {
  id: string;
  outcome: "done" | "ended" | "refused" | "unknown";
  fork?: string;
  reason?: string;
}

export interface History {
  no_values?: string;
  input: unknown;
  output?: unknown;
  steps: Step[];
  events: { kind: string; what: string; unix_micros: number | null; shard?: string; incarnation?: number }[];
}

export interface Step {
  position: number;
  name: string;
  outcome: "succeeded" | "failed" | "in_doubt" | "not_run" | "under_way" | "left_running";
  attempts: number;
  error: string | null;
  last_call_error: string | null;
  child?: { id: string; purpose: string };
  sent_unix_micros: number | null;
  returned_unix_micros: number | null;
  settled?: boolean;
  reused?: boolean;
  key?: string;
  input?: unknown;
  result?: unknown;
}

export interface Timeline {
  actions: {
    what: string;
    ran_ms: number;
    durable_ms: number | null;
    passed_barrier_ms: number | null;
    discarded_ms: number | null;
  }[];
}

export interface Stages {
  courses: unknown[];
}

export interface Incident {
  summary: string;
  impact: "ongoing" | "outage" | "rollback" | "harmless";
  calls_at_risk?: string[];
  losses_unknown?: boolean;
  failed_runs?: { workflow: string; id: string }[];
  began_unix_micros: number;
  whole_unix_micros: number | null;
  rollbacks: { shard: string; incarnation: number }[];
}

export interface Graph {
  shard: string;
  incarnation: number;
  touched: { shard: string; actions_lost: number; actions_discarded: number; workflows_rewound: number }[];
}

export interface Service {
  name: string;
  shards: number;
  code: "linked" | "workers" | "nowhere";
  workflows: string[];
  handlers: string[];
  effects: string[];
}

export interface Schedules {
  schedules: Schedule[];
  next: string | null;
}

export interface Schedule {
  workflow: string;
  id: string;
  cron: string;
  time_zone: string;
  paused: boolean;
  next_times: string[];
  queued_runs: string[];
  recent_runs: string[];
  runs_started: number;
  times_skipped: number;
  times_missed: number;
}

export interface Limit {
  name: string;
  concurrency: number | null;
  rate: number | null;
  period_ms: number | null;
  holding: number;
  waiting: number;
  busiest_keys: { key: string; holding: number; waiting: number }[];
}
