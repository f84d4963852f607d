/** A worker whose workflow awaits a branch only after that has failed. */

import { elsewhere, serve, service } from "tidewater";

const step = elsewhere("other").step("step");
const late = service("s");

late.workflow("w", async (flow) => {
  const branch = (async () => await flow.call(step, { key: "k" }))();
  await flow.sleep(1);
  await branch;
});

await serve(late);
