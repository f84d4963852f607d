/** Lists the scripts that this process has loaded from files. */

import { Session } from "node:inspector";

export function loadedScripts(): { url: string; hash: string }[] {
  const [session, scripts] = [new Session(), new Array<{ url: string; hash: string }>()];
  // Only the inspector lists the loaded ES modules. It does so within this call, and opens no port.
  session.connect();
  session.on("Debugger.scriptParsed", ({ params }) => {
    if (params.url.startsWith("file:")) scripts.push(params);
  });
  session.post("Debugger.enable");
  session.disconnect();
  return scripts;
}
