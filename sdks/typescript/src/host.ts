/** What a worker's connections share: its code, its suspended runs, and the turn of a request that must run alone. */

import type { Connection } from "./connection.js";
import type { Logger } from "./failure.js";
import type { Json } from "./json.js";
import type { Polling } from "./polling.js";
import type { Run } from "./run.js";
import type { Definition } from "./service.js";

interface Alone {
  connection: Connection;
  id: number;
  request: Json[];
  hasBegun: boolean;
  owesBegun: boolean;
  /** Other work is let in. */
  isPaused?: boolean;
  isStopped?: boolean;
  /** The rest of a replay that is stopped. */
  goOn?: (() => void) | undefined;
}

/** A call that runs on past its time limit. */
interface Overdue {
  connection: Connection;
  id: number;
  /** Whether a node waits for its answer. */
  isAwaited: boolean;
}

export class Host {
  readonly connections = new Set<Connection>();
  /** For each open call, what gives it up. */
  readonly calls = new Set<(why: string) => void>();
  /** By what gives each up. */
  readonly overdueCalls = new Map<(why: string) => void, Overdue>();
  isDraining = false;
  /** For each effect, how many of its calls are in `queued`. */
  readonly queuedCalls = new Map<string, number>();
  alone: Alone | undefined;
  /** Called after each request's end and each connection's. */
  onProgress: (() => void) | undefined;
  /** With their connections and ids, least recently used first. */
  readonly #runs = new Map<Run, [Connection, number]>();

  constructor(
    readonly definitions: ReadonlyMap<string, Definition>,
    readonly logger: Logger,
    readonly cachedRuns: number,
    readonly polling: Polling | undefined,
    readonly keyScope = "",
  ) {}

  keep(connection: Connection, id: number, run: Run): void {
    connection.runs.set(id, run);
    this.#runs.set(run, [connection, id]);
    if (this.#runs.size <= this.cachedRuns) return;
    const [oldest] = this.#runs.values();
    if (oldest) this.take(...oldest);
  }

  /** A run that is taken and not kept again is forgotten. Its code is never resumed. */
  take(connection: Connection, id: number): Run | undefined {
    const run = connection.runs.get(id);
    connection.runs.delete(id);
    if (run) this.#runs.delete(run);
    return run;
  }

  /** Such a call may never end, so it neither runs alone nor keeps another request from doing so. */
  noteOverdue(giveUp: (why: string) => void, call: Overdue): void {
    this.overdueCalls.set(giveUp, call);
    if (this.alone?.connection === call.connection && this.alone.id === call.id) this.alone = undefined;
    this.progress();
    if (this.isDraining) this.beginDrain();
  }

  /** Gives up the overdue calls that no node awaits. */
  beginDrain(): void {
    this.isDraining = true;
    for (const [giveUp, { isAwaited }] of this.overdueCalls) if (!isAwaited) giveUp("the worker is stopping");
  }

  /** Begins the request that must run alone once no other is open, and ends its turn once it is over. */
  progress(): void {
    this.onProgress?.();
    const alone = this.alone;
    if (!alone) return;
    if (!alone.connection.open.has(alone.id)) {
      this.alone = undefined;
    } else if (alone.owesBegun && this.calls.size === this.overdueCalls.size) {
      const overdue = [...this.overdueCalls.values()].filter((it) => this.connections.has(it.connection)).length;
      if ([...this.connections].reduce((sum, it) => sum + it.open.size, 0) > 1 + overdue) return;
      const request = alone.hasBegun ? undefined : alone.request;
      [alone.hasBegun, alone.owesBegun] = [true, false];
      alone.connection.beginAlone(alone.id, request);
    }
  }
}
