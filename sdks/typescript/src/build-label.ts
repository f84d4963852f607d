/** The default label of a build. It covers all loaded code, so that a fix in any file makes another build. */

import { createHash } from "node:crypto";
import { Session } from "node:inspector";

export function buildLabel(manifest: object): string {
  const [session, hashes] = [new Session(), new Array<string>()];
  // Only the inspector lists the loaded ES modules. It does so within this call, and opens no port.
  session.connect();
  session.on("Debugger.scriptParsed", ({ params }) => {
    if (params.url.startsWith("file:")) hashes.push(params.hash);
  });
  session.post("Debugger.enable");
  session.disconnect();
  return createHash("sha256")
    .update(JSON.stringify([manifest, hashes.sort()]))
    .digest("hex")
    .slice(0, 12);
}
