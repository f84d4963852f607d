// One workflow's timeline: when each action ran, turned durable and passed the barrier.

import { byId, canvas, legend, note, svg, ticks } from "./draw.js";

const [LETTER, LEAST_AXIS, ROW, TOP] = [7.5, 480, 27, 20];

const listSteps = (heading, steps) =>
  steps.length ? [note(`${heading}: ${steps.map(({ what, shard }) => `${what} on ${shard}`).join(", ")}.`)] : [];

export function draw({ actions, missing, awaited, silent }) {
  const LABELS = 24 + LETTER * Math.max(...actions.map((it) => it.what.length + it.shard.length));
  byId("timeline").style.setProperty("--least-width", `${LABELS + LEAST_AXIS}px`);
  const [width, height] = [Math.max(byId("timeline").clientWidth, LABELS + LEAST_AXIS), TOP + ROW * actions.length];
  const moments = actions.flatMap((it) => [it.ran_ms, it.durable_ms, it.passed_barrier_ms, it.discarded_ms]);
  const times = ticks(Math.max(...moments), 7);
  const x = (ms) => LABELS + (Math.max(0, ms) / times.at(-1)) * (width - LABELS - 26);
  const grid = times.map((ms) => [
    svg("line", { class: "grid", x1: x(ms), x2: x(ms), y1: TOP - 4, y2: height }),
    svg("text", { x: x(ms), y: 10, "text-anchor": "middle" }, `${ms} ms`),
  ]);
  const releases = actions.map((it) => it.passed_barrier_ms).filter((ms) => ms !== null);
  const barriers = releases.map((ms) =>
    svg("line", { class: "barrier-line", x1: x(ms), x2: x(ms), y1: TOP - 4, y2: height }),
  );
  const rows = actions.map((action, index) => row(action, x, TOP + ROW * (index + 0.5)));
  byId("timeline").replaceChildren(
    ...listSteps("Incomplete. These steps have run, but no leader has their times", missing),
    canvas(width, height, "A workflow's timeline", grid, barriers, rows),
    legend({
      ran: "ran",
      unsaved: "unsaved",
      sea: "turned durable",
      passed: "passed the barrier",
      discarded: "discarded",
    }),
    ...listSteps("Sent, and not known to have run", awaited),
    ...silent.map((shard) => note(`${shard} did not answer.`)),
  );
}

function row({ what, shard, ran_ms, durable_ms, passed_barrier_ms, discarded_ms }, x, y) {
  const moments = [
    ["ran", ran_ms, 3.5, "ran"],
    ["passed", passed_barrier_ms, 7, "passed the barrier"],
    ["sea", durable_ms, 4, "durable"],
    ["discarded", discarded_ms, 5, "discarded"],
  ].filter(([, ms]) => ms !== null);
  const unsaved = Math.max(0, x(durable_ms ?? discarded_ms ?? ran_ms) - x(ran_ms));
  return svg(
    "g",
    {},
    svg("title", {}, moments.map(([, ms, , words]) => `${words} at ${ms.toFixed(2)} ms`).join("\n")),
    svg("text", { class: "strong", x: 0, y: y + 4 }, what),
    svg("text", { x: x(0) - 12, y: y + 4, "text-anchor": "end" }, shard),
    svg("rect", { class: "unsaved", x: x(ran_ms), y: y - 3, width: unsaved, height: 6 }),
    moments.map(([kind, ms, r]) => svg("circle", { class: kind, cx: x(ms), cy: y, r })),
  );
}
