// What needs attention, at the top of every page, and the verdict in the header.

import { byId, count, html, serviceOf, sum, whole } from "./draw.js";
import { morph } from "./morph.js";
import { link, listed, verbatim } from "./parts.js";
import { servicesIn, withNewLeaders } from "./rates.js";

/** @import { Children } from "./draw.js" */
/** @import { Overview } from "./reports.js" */
/** @typedef {{ tone: "warn" | "bad", words: Children }} Alert */

/** So that one fault on 400 shards does not hide the page. */
const MOST_OF_A_KIND = 3;
/** A new leader takes over ten seconds to find that a run is stuck. */
const JUDGING_MS = 20_000;

/** @type {{ overview: Overview, at: number } | undefined} The latest that had stuck runs. */
let lastStuck;

/** @type {(...words: Children[]) => Alert} */
const bad = (...words) => ({ tone: "bad", words });
/** @type {(...words: Children[]) => Alert} */
const warn = (...words) => ({ tone: "warn", words });

/** @type {(state: string) => "good" | "warn" | "bad"} */
export const toneOfShard = (state) =>
  state === "ok" ? "good" : ["NOT CAUGHT UP", "FILLING", "SHORT OF MEMORY"].includes(state) ? "warn" : "bad";

/** @param {import("./feed.js").Feed<Overview>} feed */
export function showAlerts(feed) {
  const { report, isStale } = feed;
  const alerts = isStale
    ? [bad(feed.whyStale())]
    : report
      ? [...ofCluster(report), ...ofApplication(report), ...ofUnjudgedRuns(report, feed.askedAt)]
      : [];
  alerts.sort((one, other) => Number(other.tone === "bad") - Number(one.tone === "bad"));
  morph(
    byId("alerts"),
    alerts.map(({ tone, words }) => html("li", { class: tone }, words)),
  );
  const verdict = alerts.length ? count(alerts.length, "problem") : "All is well";
  morph(byId("health"), isStale ? "Out of date" : report ? verdict : "Asking…");
  byId("health").className = `badge ${alerts[0]?.tone ?? (report ? "good" : "plain")}`;
}

/** @type {(overview: Overview) => Alert[]} */
function ofCluster({ nodes, shards }) {
  const silent = nodes.filter((node) => !node.figures).map(({ name, machine }) => `${name} on ${machine}`);
  const states = [...Map.groupBy(shards, (shard) => shard.state)].flatMap(([state, its]) => {
    const [tone, names] = [toneOfShard(state), listed(its.map((shard) => shard.name))];
    const words = [link(count(its.length, "shard"), "cluster"), ` in the state ${state}: ${names}.`];
    return tone === "good" ? [] : [{ tone, words }];
  });
  const unwell = nodes.filter((node) => node.figures && node.unwell);
  const filling = nodes.filter((node) => node.figures?.disk_warning);
  const refused = sum(nodes.map((node) => node.figures?.refused_last_second ?? 0));
  return [
    ...(silent.length ? [bad(`No answer from ${listed(silent)}.`)] : []),
    ...states,
    ...firstFew(shards.flatMap((shard) => shard.problems).map((problem) => bad(problem))),
    ...firstFew(unwell.map((node) => warn(`${node.name} on ${node.machine} is unwell: ${node.unwell}.`))),
    ...firstFew(filling.map((node) => warn(`${node.name} on ${node.machine} ${node.figures?.disk_warning}.`))),
    ...(refused ? [warn(`${count(refused, "request")} got a retryable error in the last second.`)] : []),
  ];
}

/** @type {(overview: Overview) => Alert[]} */
function ofApplication({ trouble, workers }) {
  const effects = trouble.failing_effects.map(({ effect, failing_calls, last_error }) =>
    failing_calls
      ? bad(`${effect} is failing, with ${count(failing_calls, "call")} unanswered: `, verbatim(last_error))
      : warn(`${effect} has just failed: `, verbatim(last_error)),
  );
  const runs = /** @type {const} */ (["stuck", "paused"])
    .filter((state) => trouble[state] > 0)
    .map((state) => {
      const words = `${whole(trouble[state])} ${trouble[state] === 1 ? "run is" : "runs are"} ${state}`;
      return bad(link(words, "runs", { state }), ".");
    });
  const unserved = listed(workers.unserved.map((endpoint) => endpoint.service));
  return [
    ...effects,
    ...runs,
    ...(unserved ? [warn(link("Workers are missing", "services"), ` for ${unserved}.`)] : []),
  ];
}

/** @type {(overview: Overview, at: number) => Alert[]} */
function ofUnjudgedRuns(overview, at) {
  if (overview.trouble.stuck > 0) lastStuck = { overview, at };
  if (!lastStuck || at - lastStuck.at > JUDGING_MS) return [];
  const { stuck, workflows } = lastStuck.overview.trouble;
  const services = Object.keys(workflows)
    .filter((workflow) => workflows[workflow]?.stuck)
    .map(serviceOf);
  const isHome = (/** @type {string} */ shard) => servicesIn(shard, overview).some((it) => services.includes(it));
  const homes = withNewLeaders(lastStuck.overview, overview).filter(isHome);
  return homes.length
    ? [warn(`${count(stuck, "run")} may still be stuck: ${listed(homes)} changed its leader just now.`)]
    : [];
}

/** @type {(alerts: Alert[]) => Alert[]} */
function firstFew(alerts) {
  const [first, rest] = [alerts.slice(0, MOST_OF_A_KIND), alerts.slice(MOST_OF_A_KIND)];
  return rest[0] ? [...first, { ...rest[0], words: link(`And ${rest.length} more like those`, "cluster") }] : first;
}
