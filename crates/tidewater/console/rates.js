// The rate at which runs end, and how long they took, from the growth of their homes' counts between two overviews.

import { serviceOf, sum } from "./draw.js";
import { isBuiltIn } from "./parts.js";
import { SPAN_SECONDS, describeWait, quantile } from "./traffic.js";

/** @import { Overview } from "./reports.js" */
/** @import { Sample } from "./traffic.js" */
/** @typedef {{ workflow: string, counts: number[], failed: number, isKnown: boolean }} Growth */

/** A mean over a longer gap would not describe the present. */
const LONGEST_INTERVAL_SECONDS = 6;

export class Rates {
  /** @type {{ overview: Overview, at: number } | undefined} */
  #last;
  /** @type {{ from: number, at: number, growths: Growth[] }[]} */
  #intervals = [];

  /**
   * @param {Overview} overview
   * @param {number} unixMs When it was asked for.
   */
  add(overview, unixMs) {
    const [last, at] = [this.#last, unixMs / 1000];
    if (last?.overview === overview) return;
    this.#last = { overview, at };
    this.#intervals = this.#intervals.filter((interval) => interval.at >= at - SPAN_SECONDS);
    if (last && at > last.at && at - last.at <= LONGEST_INTERVAL_SECONDS) {
      const workflows = Object.keys({ ...last.overview.durations, ...overview.durations });
      const growths = workflows.map((workflow) => growthOf(workflow, last.overview, overview));
      this.#intervals.push({ from: last.at, at, growths });
    }
  }

  /** @returns {string} The application's workflow with the highest moving average of ends, or nothing if it has none. */
  busiest() {
    const ends = (/** @type {string} */ workflow) =>
      this.of(workflow).samples.reduce((earlier, sample) => earlier / 2 + sample.rate, 0);
    // In an outage the latest overview has none.
    const earlier = this.#intervals.flatMap(({ growths }) => growths.map((growth) => growth.workflow));
    const known = new Set([...Object.keys(this.#last?.overview.durations ?? {}), ...earlier]);
    const workflows = [...known].filter((workflow) => !isBuiltIn(workflow));
    return workflows.sort((one, other) => ends(other) - ends(one))[0] ?? "";
  }

  /**
   * @param {string} workflow
   * @returns {{ samples: Sample[], current: Sample | undefined, now: number }} There is no sample for an interval in
   *   which one of its homes was silent, or changed its leader.
   */
  of(workflow) {
    const [boundsMs, now] = [this.#last?.overview.duration_bounds_ms ?? [], this.#last?.at ?? 0];
    const samples = this.#intervals.flatMap(({ from, at, growths }) => {
      const growth = growths.find((it) => it.workflow === workflow && it.isKnown);
      if (!growth) return [];
      const [{ counts, failed }, seconds] = [growth, at - from];
      const [p50, p99] = [0.5, 0.99].map((share) => quantile(counts, share, boundsMs));
      const waits = p50 && p99 ? { p50: describeWait(p50, boundsMs), p99: describeWait(p99, boundsMs) } : undefined;
      return [{ from, at, rate: sum(counts) / seconds, failed: failed / seconds, p50, p99, waits }];
    });
    return { samples, current: samples.find((sample) => sample.at === now), now };
  }
}

/** @type {(workflow: string, before: Overview, after: Overview) => Growth} */
function growthOf(workflow, before, after) {
  const ofHomes = Object.entries(after.durations[workflow] ?? {}).map(([home, { counts }]) => {
    const earlier = before.durations[workflow]?.[home]?.counts;
    return counts.map((total, bucket) => Math.max(0, total - (earlier?.[bucket] ?? 0)));
  });
  const [failedBefore = 0, failedAfter = 0] = [before, after].map((it) => it.trouble.workflows[workflow]?.failed);
  // A new leader counts from zero, and what the old one had counted since the last overview is gone.
  const unknown = [...before.trouble.silent, ...after.trouble.silent, ...withNewLeaders(before, after)];
  const isKnown = !unknown.some((shard) => servicesIn(shard, after).includes(serviceOf(workflow)));
  return { workflow, counts: addUp(ofHomes), failed: Math.max(0, failedAfter - failedBefore), isKnown };
}

/** @type {(shard: string, overview: Overview) => string[]} */
export const servicesIn = (shard, { shards }) =>
  (shards.find(({ name }) => name === shard)?.instances ?? [shard]).map(serviceOf);

/** @type {(before: Overview, after: Overview) => string[]} */
export function withNewLeaders(before, after) {
  const incarnations = new Map(before.shards.map((shard) => [shard.name, shard.incarnation]));
  return after.shards.filter((shard) => shard.incarnation !== incarnations.get(shard.name)).map((shard) => shard.name);
}

/** @type {(histograms: number[][]) => number[]} */
const addUp = (histograms) =>
  histograms.reduce((totals, counts) => counts.map((count, bucket) => count + (totals[bucket] ?? 0)), []);
