// Live rate and latency, from the growth of the ingresses' counters; and where the time goes, from the timelines.

import { byId, canvas, html, legend, note, sum, svg, ticks, whole } from "./draw.js";

const SPAN_SECONDS = 60;
const boundsMs = (await (await fetch("latency-bounds.json")).json()).map((micros) => micros / 1000);

let previous;
let samples = [];

export function showTraffic(nodes) {
  const now = performance.now() / 1000;
  if (previous) samples.push(sampleBetween(previous.nodes, nodes, now, now - previous.at));
  previous = { nodes, at: now };
  samples = samples.filter((sample) => sample.at >= now - SPAN_SECONDS);

  const { rate = 0, failed = 0, p50, p99 } = samples.at(-1) ?? {};
  byId("rate-now").textContent = `${whole(rate)} answers a second, ${whole(failed)} of them 5xx`;
  byId("latency-now").textContent = p50 ? `p50 ${p50.toFixed(1)} ms, p99 ${p99.toFixed(1)} ms` : "no requests";
  plot("rate", { sea: "rate", failed: "failed" }, { sea: "all", failed: "5xx" }, now);
  plot("latency", { sea: "p50", slow: "p99" }, { sea: "p50", slow: "p99" }, now);
}

function sampleBetween(before, after, at, seconds) {
  const buckets = [...boundsMs, Infinity].map(() => 0);
  let failed = 0;
  for (const [name, node] of Object.entries(after)) {
    // A process that was silent, or has been replaced, has no earlier reading to compare with.
    if (!node?.answers || before[name]?.started_micros !== node.started_micros) continue;
    const earlier = before[name].answers;
    node.answers.by_latency.forEach((total, index) => (buckets[index] += total - (earlier?.by_latency[index] ?? 0)));
    failed += node.answers.by_status_class[4] - (earlier?.by_status_class[4] ?? 0);
  }
  const [p50, p99] = [0.5, 0.99].map((share) => quantile(buckets, share));
  return { at, rate: sum(buckets) / seconds, failed: failed / seconds, p50, p99 };
}

/** Assumes that a bucket's answers are spread evenly over it. */
function quantile(buckets, share) {
  let rank = share * sum(buckets);
  for (const [index, inBucket] of buckets.entries()) {
    const [low, high] = [boundsMs[index - 1] ?? 0, boundsMs[index] ?? boundsMs.at(-1)];
    if (inBucket > 0 && rank <= inBucket) return low + ((high - low) * rank) / inBucket;
    rank -= inBucket;
  }
}

function plot(id, fields, words, now) {
  const [width, height, left, top, bottom] = [byId(id).clientWidth, 112, 46, 6, 96];
  const levels = ticks(
    Math.max(0, ...samples.flatMap((it) => Object.values(fields).map((field) => it[field] ?? 0))),
    4,
  );
  const x = (at) => width - ((now - at) / SPAN_SECONDS) * (width - left);
  const y = (value) => bottom - (value / levels.at(-1)) * (bottom - top);
  const grid = levels.map((level) => [
    svg("line", { class: "grid", x1: left, x2: width, y1: y(level), y2: y(level) }),
    svg("text", { x: left - 6, y: y(level) + 4, "text-anchor": "end" }, level.toLocaleString("en")),
  ]);
  const lines = Object.entries(fields).map(([kind, field]) => {
    const points = samples.filter((it) => it[field] !== undefined).map((it) => `${x(it.at)},${y(it[field])}`);
    return svg("polyline", { class: `series ${kind}`, points: points.join(" ") });
  });
  const axis = [
    svg("text", { x: left, y: height - 2 }, `${SPAN_SECONDS} s ago`),
    svg("text", { x: width, y: height - 2, "text-anchor": "end" }, "now"),
  ];
  byId(id).replaceChildren(canvas(width, height, `Recent ${id}`, grid, lines, axis), legend(words));
}

export function showStages({ courses: [course] }) {
  byId("stages-of").textContent = course ? `${course.workflow}, mean of ${course.samples}` : "";
  if (!course) return byId("stages").replaceChildren(note("No timed workflow has ended lately."));
  const legs = [...Map.groupBy(course.stages, (stage) => stage.until)];
  const length = (stages) => sum(stages.map((stage) => stage.mean_ms));
  const longest = Math.max(...legs.map(([, stages]) => length(stages)));
  const part = ({ stage, mean_ms, p99_ms }) => {
    const title = `${stage}: mean ${mean_ms.toFixed(2)} ms, p99 ${p99_ms.toFixed(2)} ms`;
    const style = { width: `${(100 * mean_ms) / longest}%` };
    return html("span", { class: stage, title, style }, mean_ms > longest / 16 && mean_ms.toFixed(1));
  };
  byId("stages").replaceChildren(
    ...legs.flatMap(([until, stages]) => [
      html("div", {}, `to ${until}: ${length(stages).toFixed(1)} ms`),
      html("div", { class: "leg" }, stages.map(part)),
    ]),
    legend({ hops: "hops", flush: "flush", replication: "replication", barrier: "barrier", outside: "outside call" }),
  );
}
