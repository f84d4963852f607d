/** Streams: items that a workflow, or a call under way, writes for its run's readers without waiting. */

import { type Schema, write } from "./schema.js";

/** Names a stream that each run of a workflow has. */
export interface Stream<T> {
  readonly kind: "stream";
  readonly name: string;
  readonly schema: Schema<T> | undefined;
}

/** One durable event of a stream. Its `id` is what to follow the stream `after`, to go on from there. */
export type StreamEvent<T> =
  | { id: string; kind: "item"; value: T }
  /** A try of a call has not succeeded. Its items, from the one with the id `first` on, are void. */
  | { id: string; kind: "abort"; first: string }
  /** Earlier events have passed the retention period, and are gone. */
  | { id: string; kind: "gap" };

/** For callers whom no compiler checks. */
export function checkStream(stream: { kind?: string } | undefined): void {
  if (stream?.kind !== "stream") throw new TypeError("this is no stream. Declare one as `stream(name, schema)`");
}

/** A workflow's command and a call's frame have this one form. */
export function emitMessage<T>(stream: Stream<T>, value: T): unknown[] {
  checkStream(stream);
  return ["emit", stream.name, write(stream.schema, value)];
}
