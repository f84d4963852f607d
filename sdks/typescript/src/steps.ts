/** Runs handlers. A single step is a line of one. */

import { AsyncResource } from "node:async_hooks";

import type { Connection } from "./connection.js";
import { defect, failureIn, type Logger, report, toWire } from "./failure.js";
import { BadValue, type Json } from "./json.js";
import { atRest } from "./rest.js";
import { write } from "./schema.js";
import type { Definition } from "./service.js";
import { type Hints, type Reply, State, type WireHints } from "./state.js";

export type WireStep = [id: number, name: string, step: string | null, input: Json, answer?: Json];

/** One key's steps, which run in order. */
export class Line {
  readonly #connection: Connection;
  readonly #key: string;
  readonly #hints: Hints;
  #steps: WireStep[];
  #running: { id: number; state: State } | undefined;

  constructor(connection: Connection, key: string, hints: WireHints, steps: WireStep[]) {
    this.#connection = connection;
    this.#key = key;
    this.#hints = { sent: hints, left: undefined };
    this.#steps = steps;
  }

  hear(id: number, value: Json): void {
    if (this.#running?.id !== id) throw new Error("a value came for a step that has not begun");
    this.#running.state.hear(value);
  }

  stop(id: number): void {
    if (this.#running?.id !== id) {
      this.#steps = this.#steps.filter((step) => step[0] !== id);
      return;
    }
    this.#running.state.close(true);
    this.#running = undefined;
    // The handler may never return, so the rest go on without it, unless they are being stopped too.
    queueMicrotask(() => void this.run());
  }

  async run(): Promise<void> {
    const connection = this.#connection;
    const { definitions, logger } = connection.host;
    for (let next; (next = this.#steps.shift());) {
      const [id, name, step, input, answer] = next;
      const isRecord = next.length > 4;
      const definition = definitions.get(name);
      if (!definition?.code || definition.section !== (isRecord ? "effects" : "handlers")) {
        connection.finish(id, ["unfit", `this worker has no ${isRecord ? "record" : "handler"} \`${name}\``]);
        continue;
      }
      const send = (message: unknown): void => {
        connection.send(id, message);
      };
      const state = new State(send, definition.service, this.#key, step, this.#hints);
      this.#running = { id, state };
      let reply: Reply;
      try {
        const values = [state.decode("the input", name, definition.input, input)];
        if (isRecord) values.push(state.decode("the answer", name, definition.answer, answer));
        // A scope of its own keeps what the handler puts in an `AsyncLocalStorage` from other steps.
        const output = await new AsyncResource("step").runInAsyncScope(definition.code, undefined, state, ...values);
        reply = ["done", write(definition.output, output)];
      } catch (error) {
        if (!state.isOpen) return;
        reply = state.verdict ?? replyTo(error, definition, logger);
      }
      const hasWrites = reply[0] === "done" || (reply[0] === "failed" && reply[1].keep_writes === true);
      if (hasWrites) await letReadsFinish(state);
      if (!state.isOpen) return;
      if (state.unawaited && reply[0] !== "again") {
        reply = ["failed", defect(`\`${name}\` did not await one of its reads or takes of the state`)];
      }
      const [kind, outcome] = (reply = state.verdict ?? reply);
      state.close(false);
      this.#running = undefined;
      if (this.#steps.length) state.leave(reply[0] === "failed" ? reply[1].keep_writes === true : kind === "done");
      connection.finish(id, kind === "done" || kind === "failed" ? [kind, state.uses, outcome] : reply);
    }
  }
}

/** A function that the handler has not awaited may be between a read and a write, and must not be logged by half. */
async function letReadsFinish(state: State): Promise<void> {
  do {
    if (state.openRead) await state.openRead.catch(() => undefined);
    await new Promise<void>(atRest);
  } while (state.openRead);
}

function replyTo(error: unknown, { name, settings }: Definition, logger: Logger): Reply {
  const failure = failureIn(error);
  if (failure) return ["failed", toWire(failure)];
  if (error instanceof BadValue) return ["failed", defect(`\`${name}\` cannot write a value: ${error.message}`)];
  const why = report(logger, name, error);
  return settings.reads_outside ? ["again", why] : ["failed", defect(why)];
}
