/** The default label of a build. It covers all loaded code, so that a fix in any file makes another build. */

import { createHash } from "node:crypto";

import { loadedScripts } from "./scripts.js";

export function buildLabel(manifest: object): string {
  const hashes = loadedScripts().map((it) => it.hash);
  return createHash("sha256")
    .update(JSON.stringify([manifest, hashes.sort()]))
    .digest("hex")
    .slice(0, 12);
}
