/** The worker's side of one connection to a node: the handshake, and the requests that are open. */

import type { Socket } from "node:net";

import { attempt, type WireCall } from "./calls.js";
import { Abandoned, messageOf } from "./failure.js";
import { begin, type Start } from "./flow.js";
import { FrameReader, FrameTooLarge, FrameWriter } from "./frames.js";
import type { Host } from "./host.js";
import type { Json } from "./json.js";
import type { Activation, Run } from "./run.js";
import { hasReplays } from "./slices.js";
import type { WireHints } from "./state.js";
import { Line, type WireStep } from "./steps.js";

const VERSIONS = [1, 2, 3];
const SILENT_SECONDS = 10;

/** What a connection asks of its worker, and tells it. */
export interface Owner {
  hello: object;
  manifest: object;
  setEndpoints(endpoints: { name: string; address: string }[]): void;
  hearRefusal(why: string, isFinal: boolean): void;
}

function expect(isWellFormed: boolean, what: unknown): asserts isWellFormed {
  if (!isWellFormed) throw new TypeError(`${JSON.stringify(what)} is not a message of this form, here`);
}

function isObject(value: Json | undefined): value is Record<string, Json> {
  return typeof value === "object" && value !== null && !Array.isArray(value);
}

function isStep(step: Json): boolean {
  return Array.isArray(step) && (step.length === 4 || step.length === 5) && typeof step[1] === "string";
}

function isActivation(value: Json | undefined): boolean {
  return Array.isArray(value) && Array.isArray(value[2]) && value[2].every((it) => Array.isArray(it));
}

export class Connection {
  isWelcome = false;
  readonly open = new Map<number, Line | undefined>();
  /** For each open call, what tells its code to stop. */
  readonly interrupts = new Map<number, AbortController>();
  readonly runs = new Map<number, Run>();
  readonly closed: Promise<void>;
  readonly host: Host;
  readonly #socket: Socket;
  readonly #owner: Owner;
  readonly #writer: FrameWriter;

  constructor(socket: Socket, host: Host, owner: Owner, endpoint: string | null) {
    this.host = host;
    this.#socket = socket;
    this.#owner = owner;
    this.#writer = new FrameWriter(socket);
    host.connections.add(this);

    // Counting ticks, and not time, spares the connections of a worker that was itself paused.
    let silentSeconds = 0;
    const watch = setInterval(() => {
      if (++silentSeconds <= SILENT_SECONDS) return;
      host.logger.warn(`closing a connection to a node that has been silent for ${SILENT_SECONDS} s`);
      this.close();
    }, 1000);
    const reader = new FrameReader();
    socket.setNoDelay(true).on("data", (chunk: Buffer) => {
      silentSeconds = 0;
      try {
        reader.read(chunk, this.#receive);
      } catch (error) {
        this.#refuse(error);
      }
    });
    this.closed = new Promise((resolve) => {
      socket.on("close", () => {
        clearInterval(watch);
        this.#lose();
        resolve();
      });
    });
    this.send(0, ["hello", { versions: VERSIONS, endpoint, ...owner.hello }]);
  }

  send(id: number, message: unknown): void {
    this.#writer.send(id, message);
  }

  /** Sends a request's final reply. */
  finish(id: number, reply: unknown): void {
    this.open.delete(id);
    try {
      this.send(id, reply);
    } catch (error) {
      if (!(error instanceof FrameTooLarge)) throw error;
      this.host.take(this, id);
      this.send(id, ["failed", [], { kind: "over-limit", reason: error.message }]);
    }
    this.host.progress();
  }

  /** Does not wait for unsent bytes, which a silent node might never take. */
  close(): void {
    this.#writer.flush();
    this.#socket.destroy();
  }

  /** A replay's later turns have no request to begin. */
  beginAlone(id: number, request: Json[] | undefined): void {
    this.send(id, ["begun"]);
    this.#writer.flush();
    try {
      if (request) this.#begin(id, request);
    } catch (error) {
      this.open.delete(id);
      this.#refuse(error);
    }
  }

  #refuse(error: unknown): void {
    this.host.logger.warn(`closing a connection on which a node sent a malformed frame: ${messageOf(error)}`);
    this.close();
  }

  #lose(): void {
    const { host } = this;
    host.connections.delete(this);
    for (const [id, line] of this.open) {
      line?.stop(id);
      if (line || this.#waitsAlone(id) || this.#alone(id)?.goOn) this.open.delete(id);
    }
    for (const id of this.runs.keys()) host.take(this, id);
    host.progress();
  }

  readonly #receive = (id: number, message: Json[]): void => {
    const [kind, first] = message;
    if (this.#socket.destroyed) return;
    if (id === 0) {
      this.#hear(message);
      return;
    }
    expect(this.isWelcome, kind);
    if (kind === "value") {
      expect(first !== undefined, kind);
      this.open.get(id)?.hear(id, first);
    } else if (kind === "cancel") {
      const line = this.open.get(id);
      line?.stop(id);
      this.interrupts.get(id)?.abort(new Abandoned("its run has given the call up"));
      if (line || this.#waitsAlone(id)) this.finish(id, ["cancelled"]);
    } else if (kind === "forget") {
      this.host.take(this, id);
    } else if (kind === "pause") {
      this.#pause(id);
    } else if (kind === "resume") {
      this.#resume(id);
    } else if (kind === "alone") {
      expect(Array.isArray(first), kind);
      if (!this.#admit(id, true)) return;
      this.host.alone = { connection: this, id, request: first, hasBegun: false, owesBegun: true };
      this.host.progress();
    } else if (this.#admit(id)) {
      this.#begin(id, message);
    }
  };

  #hear([kind, first, second, third]: Json[]): void {
    if (kind === "ping" && first !== undefined) {
      this.send(0, ["pong", first]);
    } else if (kind === "line") {
      expect(this.isWelcome && isObject(second) && Array.isArray(third) && third.every(isStep), kind);
      const steps = (third as WireStep[]).filter(([id]) => this.#admit(id));
      this.#runLine(first as string, second, steps);
    } else if (kind === "welcome") {
      expect(!this.isWelcome && isObject(first) && VERSIONS.includes(first.version as number), kind);
      this.isWelcome = true;
      this.send(0, ["manifest", this.#owner.manifest]);
    } else if (kind === "endpoints") {
      expect(this.isWelcome && Array.isArray(first), kind);
      this.#owner.setEndpoints(first as { name: string; address: string }[]);
    } else if (kind === "refused") {
      expect(typeof first === "string" && typeof second === "boolean", kind);
      this.close();
      this.#owner.hearRefusal(first, second);
    } else {
      expect(kind === "bye", kind);
      this.close();
    }
  }

  #alone(id: number): Host["alone"] {
    const { alone } = this.host;
    return alone?.connection === this && alone.id === id ? alone : undefined;
  }

  #waitsAlone(id: number): boolean {
    return this.#alone(id)?.hasBegun === false;
  }

  #pause(id: number): void {
    const alone = this.#alone(id);
    if (!alone?.hasBegun || alone.isPaused) return;
    [alone.isPaused, alone.isStopped, alone.owesBegun] = [true, true, false];
    // Until the node has this, it would blame the replay for other code's crash.
    this.send(id, ["paused"]);
    this.#writer.flush();
  }

  /** The replay goes on at once, since what it would wait for may never end. */
  #resume(id: number): void {
    const alone = this.#alone(id);
    if (!alone?.isPaused) return;
    const { goOn } = alone;
    [alone.isStopped, alone.goOn] = [false, undefined];
    if (hasReplays()) {
      this.send(id, ["paused"]);
    } else {
      [alone.isPaused, alone.owesBegun] = [false, true];
      this.host.progress();
    }
    goOn?.();
  }

  #admit(id: number, isAlone = false): boolean {
    if (this.open.has(id)) throw new Error(`request ${id} is already open`);
    this.host.polling?.noteRequest();
    const { alone } = this.host;
    const isBusy = alone !== undefined && (isAlone || !alone.isPaused);
    if (isBusy) this.send(id, ["busy"]);
    else this.open.set(id, undefined);
    return !isBusy;
  }

  #begin(id: number, message: Json[]): void {
    const [kind, name] = message;
    if (kind === "step") {
      const [, , key, step, hints, ...values] = message;
      expect(typeof name === "string" && isObject(hints) && message.length >= 6 && message.length <= 7, kind);
      this.#runLine(key as string, hints, [[id, name, step as string | null, ...(values as [Json])]]);
    } else if (kind === "activate") {
      expect(isActivation(name), kind);
      const run = this.host.take(this, id);
      if (run) this.#activate(id, run, [name as Activation]);
      else this.finish(id, ["miss"]);
    } else if (kind === "start") {
      const activations = message[6];
      expect(typeof name === "string" && Array.isArray(activations) && activations.every(isActivation), kind);
      const definition = this.host.definitions.get(name);
      this.host.take(this, id);
      if (definition?.section === "workflows") {
        const run = begin(definition, message.slice(2, 6) as Start, this.host.logger);
        this.#activate(id, run, activations as Activation[]);
      } else {
        this.finish(id, ["unfit", `this worker has no workflow \`${name}\``]);
      }
    } else {
      expect((kind === "call" || kind === "resolve") && message.length === 6, kind);
      attempt(this, id, message as WireCall);
    }
  }

  #runLine(key: string, hints: WireHints, steps: WireStep[]): void {
    const line = new Line(this, key, hints, steps);
    for (const [id] of steps) this.open.set(id, line);
    void line.run();
  }

  #activate(id: number, run: Run, activations: Activation[]): void {
    const done = (decisions: unknown[]): void => {
      if (!run.isOver && !this.#socket.destroyed) this.host.keep(this, id, run);
      this.finish(id, run.unfit === undefined ? ["decision", decisions] : ["unfit", run.unfit]);
    };
    run.activate(activations, done, (goOn) => this.#stopsReplay(id, goOn));
  }

  #stopsReplay(id: number, goOn: () => void): boolean {
    if (this.#socket.destroyed) {
      this.open.delete(id);
      this.host.progress();
      return true;
    }
    const alone = this.#alone(id);
    if (!alone?.isStopped) return false;
    alone.goOn = goOn;
    return true;
  }
}
