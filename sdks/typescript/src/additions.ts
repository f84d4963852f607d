/** What was filled into a value, so that a journal need not hold a large value twice. */

import { gapsIn, partAt, type Path, withParts } from "./gaps.js";
import { copy, hasUndefined, type Json, parse, stringify, UNDEFINED } from "./json.js";

/** Begins a list of paths, each with its part. Any other text is a whole value. */
const ADDED = "+";

export function textFor(sent: Json, filled: Json): string {
  const whole = stringify(copy(filled, UNDEFINED));
  // A replay may be sent null in its place.
  if (hasUndefined(sent)) return whole;
  const parts = gapsIn(sent, filled).map((path) => [path, copy(partAt(filled, path), UNDEFINED)]);
  const added = ADDED + stringify(parts);
  return added.length < whole.length && stringify(copy(valueFrom(sent, added), UNDEFINED)) === whole ? added : whole;
}

export function valueFrom(sent: Json, text: string): Json {
  if (!text.startsWith(ADDED)) return parse(text);
  const parts = new Map(parse(text.slice(ADDED.length)) as [Path & Json, Json][]);
  // An earlier node has sent null for each `undefined`.
  return withParts(copy(sent, null), [...parts.keys()], (path) => parts.get(path as Path & Json)) as Json;
}
