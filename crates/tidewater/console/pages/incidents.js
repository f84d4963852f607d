// One line for each incident, and the graph of what one of its recoveries rolled back.

import { html, note, serviceOf, whole } from "../draw.js";
import { Feed, guarded, live } from "../feed.js";
import { badge, date, lines, link, runLink, section, table } from "../parts.js";
import { draw as drawRecovery } from "../recovery.js";

/** @import { Page } from "../app.js" */
/** @import { Tone } from "../parts.js" */
/** @import { Graph, Incident } from "../reports.js" */

const MOST_RUNS = 5;

/** @type {Record<Incident["impact"], Tone>} */
const TONES = { ongoing: "bad", outage: "warn", rollback: "busy", harmless: "plain" };

/** @type {(incident: Incident) => HTMLElement[]} */
const impactOf = ({ impact, losses_unknown, calls_at_risk = [] }) => [
  ...(impact !== "harmless" || !losses_unknown
    ? [badge(impact === "harmless" ? "no rollback" : impact, TONES[impact])]
    : []),
  ...(losses_unknown ? [badge("losses not known", "warn")] : []),
  ...(calls_at_risk.length ? [badge("calls at risk", "warn")] : []),
];

/** @type {(incident: Incident) => import("../draw.js").Children} */
const accountOf = ({ summary, failed_runs = [] }) => [
  summary,
  failed_runs.length > 0 &&
    lines([
      ...failed_runs.slice(0, MOST_RUNS).map(runLink),
      link("All runs with such a call", "runs", { state: "any", label: "failover:failed-call" }),
    ]),
];

/** @type {(signal: AbortSignal) => Feed<{ incidents: Incident[] }>} */
export const incidentsFeed = (signal) => new Feed("/v1/incidents", 4, signal);

/** @type {(recovery: { shard: string, incarnation: number }) => HTMLElement} */
export const recoveryLink = ({ shard, incarnation }) =>
  link(shard, "incidents/recovery", { shard, incarnation: `${incarnation}` });

/** @type {(incidents: Incident[]) => HTMLElement} */
export const incidentsTable = (incidents) =>
  table(
    incidents,
    {
      Began: (it) => date(it.began_unix_micros),
      Impact: (it) => lines(impactOf(it)),
      "What happened": accountOf,
      "Whole again": (it) => date(it.whole_unix_micros),
      Graphs: (it) => lines(it.rollbacks.map(recoveryLink)),
    },
    "There has been no incident.",
  );

/** @type {Page} */
export function incidentsPage({ signal }) {
  const list = live(incidentsFeed(signal), signal, ({ incidents }) => incidentsTable(incidents));
  const comfort = note("A rollback takes back only work that no client and no external system has heard of.");
  return { title: "Incidents", parts: [html("section", { id: "incidents" }, list, comfort)] };
}

/** @type {Page} */
export function recoveryPage({ query, signal, overview }) {
  /** @type {Feed<Graph>} */
  const feed = new Feed(`/v1/recoveries/graph?${query}`, 4, signal);
  const draw = () => {
    const services = overview.report?.shards.map((shard) => serviceOf(shard.name));
    if (feed.report) drawRecovery(feed.report, services ?? []);
  };
  overview.subscribe(signal, draw);
  const figures = (/** @type {Graph} */ { touched }) =>
    table(touched, {
      Shard: (it) => it.shard,
      "Actions lost": (it) => whole(it.actions_lost),
      "Actions discarded": (it) => whole(it.actions_discarded),
      "Runs rewound": (it) => whole(it.workflows_rewound),
    });
  const isShown = (/** @type {Incident["rollbacks"][number]} */ { shard, incarnation }) =>
    shard === query.get("shard") && `${incarnation}` === query.get("incarnation");
  const parts = [
    guarded(feed, signal, html("section", {}, html("div", { id: "recovery", tabindex: 0 })), draw),
    live(feed, signal, (graph) => section("touched", "Shards that it touched", figures(graph))),
    live(incidentsFeed(signal), signal, ({ incidents }) => {
      const own = incidents.filter((incident) => incident.rollbacks.some(isShown));
      return own.length > 0 && section("incident", link("Its incident", "incidents"), incidentsTable(own));
    }),
  ];
  return { title: "Recovery", parts };
}
