// Live rate and latency of workflows; and where the time goes, from the timelines.

import { byId, canvas, html, legend, note, sum, svg, ticks } from "./draw.js";
import { duration, perSecond } from "./parts.js";

export const SPAN_SECONDS = 60;

export function showTraffic(workflow, { samples, current, now }) {
  const { rate, waits } = current ?? {};
  byId("rate-now").textContent = current
    ? `${perSecond(rate)} ends a second, of ${workflow}`
    : samples.length
      ? `not known, of ${workflow}`
      : "measuring…";
  byId("latency-now").textContent = waits ? `p50 ${waits.p50}, p99 ${waits.p99}` : current ? "no runs" : "";
  plot(
    "rate",
    { sea: "rate", failed: "failed" },
    { sea: "ended", failed: "failed, but not refusals that a run returns" },
    now,
    samples,
  );
  plot("latency", { sea: "p50", slow: "p99" }, { sea: "p50", slow: "p99" }, now, samples);
}

/** Assumes that a bucket's answers are spread evenly over it. */
export function quantile(buckets, share, boundsMs) {
  let rank = share * sum(buckets);
  for (const [index, inBucket] of buckets.entries()) {
    const [low, high] = [boundsMs[index - 1] ?? 0, boundsMs[index] ?? boundsMs.at(-1)];
    if (inBucket > 0 && rank <= inBucket) return low + ((high - low) * rank) / inBucket;
    rank -= inBucket;
  }
}

/** Past a second the buckets are so wide that only their bounds are worth telling. */
export function describeWait(ms, boundsMs) {
  const above = boundsMs.findIndex((bound) => bound >= ms);
  if (ms <= 1000) return duration(ms);
  if (ms >= boundsMs.at(-1)) return `about ${duration(ms)} or more`;
  return `${duration(boundsMs[above - 1])} to ${duration(boundsMs[above])}`;
}

function plot(id, fields, words, now, samples) {
  const [width, height, left, top, bottom] = [byId(id).clientWidth, 112, 46, 6, 96];
  const levels = ticks(
    Math.max(0, ...samples.flatMap((it) => Object.values(fields).map((field) => it[field] ?? 0))),
    4,
  );
  const x = (at) => width - Math.min(1, (now - at) / SPAN_SECONDS) * (width - left);
  const y = (value) => bottom - (value / levels.at(-1)) * (bottom - top);
  const notation = levels.at(-1) < 100_000 ? "standard" : "compact";
  const grid = levels.map((level) => [
    svg("line", { class: "grid", x1: left, x2: width, y1: y(level), y2: y(level) }),
    svg("text", { x: left - 6, y: y(level) + 4, "text-anchor": "end" }, level.toLocaleString("en", { notation })),
  ]);
  const lines = Object.entries(fields).map(([kind, field]) => {
    const known = samples.filter((it) => it[field] !== undefined);
    const moves = known.map(({ from, at, [field]: value }, index) => {
      const start = known[index - 1]?.at === from ? "" : `M${x(from)},${y(value)} `;
      return `${start}L${x(at)},${y(value)}`;
    });
    return svg("path", { class: `series ${kind}`, d: moves.join(" ") });
  });
  const gaps = samples
    .map((it, index) => [x(it.at), x(samples[index + 1]?.from ?? now)])
    .filter(([start, end]) => start < end)
    .map(([start, end]) => svg("rect", { class: "gap", x: start, width: end - start, y: top, height: bottom - top }));
  const axis = [
    svg("text", { x: left, y: height - 2 }, `${SPAN_SECONDS} s ago`),
    svg("text", { x: width, y: height - 2, "text-anchor": "end" }, "now"),
  ];
  byId(id).replaceChildren(
    canvas(width, height, `Recent ${id}`, gaps, grid, lines, axis),
    legend(gaps.length ? { ...words, gap: "not known" } : words),
  );
}

export function showStages({ courses: [course] }) {
  byId("stages-now").textContent = course ? `${course.workflow}, mean of the last ${course.samples}` : "";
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
