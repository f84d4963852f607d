/** Keeps the parts of a reading that no JSON could give again, such as a `Date` from the clock, for a replay. */

import { deserialize, serialize } from "node:v8";

import { partAt, type Path, withParts } from "./gaps.js";
import { copyIfOpen } from "./instances.js";
import { LossyValue } from "./schema.js";

export function pin(reading: unknown, paths: Path[]): string | undefined {
  const parts = new Map(paths.map((path) => [path, partAt(reading, path)] as const));
  return parts.size ? serialize(parts).toString("base64") : undefined;
}

export function withPinned<T>(reading: T, pinned: string | undefined): T {
  if (pinned === undefined) return reading;
  try {
    const parts = deserialize(Buffer.from(pinned, "base64")) as Map<Path, unknown>;
    return withParts(reading, [...parts.keys()], (path) => parts.get(path), copyIfOpen) as T;
  } catch {
    throw new LossyValue("a later version of Node has journaled its defaults");
  }
}
