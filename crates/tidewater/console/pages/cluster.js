// Every node, and every shard by its service.

import { toneOfShard } from "../alerts.js";
import { count, html, note, serviceOf, whole } from "../draw.js";
import { live } from "../feed.js";
import { badge, date, lines, listed, section, table } from "../parts.js";

/** @import { Children } from "../draw.js" */
/** @import { NodeOverview, Overview, Shard } from "../reports.js" */

/** A bar is full at this many unsaved entries: the usual number of flushes in flight. */
const FULL_WINDOW = 16;

/** @type {import("../app.js").Page} */
export function clusterPage({ signal, overview }) {
  return { title: "Cluster", parts: [live(overview, signal, (report) => [shards(report), machines(report)])] };
}

/** @type {(overview: Overview) => HTMLElement} */
function machines({ nodes, shards, advice }) {
  const sizes = [count(new Set(nodes.map((node) => node.machine)).size, "machine"), count(nodes.length, "node")];
  const isWell = (/** @type {NodeOverview} */ node) => !!node.figures && !node.unwell && !node.figures.disk_warning;
  const rows = table(
    nodes.toSorted((one, other) => Number(isWell(one)) - Number(isWell(other))),
    {
      Machine: (node) => node.machine,
      Node: (node) => node.name,
      Zone: (node) => node.zone,
      State: ({ figures, unwell }) =>
        !figures ? badge("no answer", "bad") : unwell ? [badge("unwell", "warn"), ` ${unwell}`] : badge("well", "good"),
      Leads: (node) => shards.filter((shard) => shard.leader === node.name).length,
      Replicas: (node) => shards.filter((shard) => shard.replicas.includes(node.name)).length,
      Disk: disk,
      "Up since": ({ figures }) => figures && date(figures.started_unix_micros),
    },
  );
  return section("machines", ["Machines", html("span", {}, sizes.join(", "))], rows, advice.map(note));
}

/** @type {(node: NodeOverview) => Children} */
function disk({ figures }) {
  if (!figures?.disk_size_bytes) return null;
  const [free, size] = [figures.disk_free_bytes, figures.disk_size_bytes].map((bytes) => (bytes / 2 ** 30).toFixed(1));
  return [figures.disk_warning && [badge("filling", "warn"), " "], `${free} of ${size} GiB free`];
}

/** @type {(overview: Overview) => HTMLElement} */
function shards({ shards }) {
  const services = [...Map.groupBy(shards, (shard) => serviceOf(shard.name))].map(([service, its]) => {
    const unwell = Map.groupBy(
      its.filter((shard) => shard.state !== "ok"),
      (shard) => shard.state,
    );
    const states = [...unwell].map(([state, { length }]) => badge(`${length} ${state}`, toneOfShard(state)));
    const bars = html("span", { class: "bars" }, its.map(bar), states);
    return html("details", {}, html("summary", {}, html("span", { class: "service" }, service), bars), figures(its));
  });
  const key = html("span", {}, "each bar is an unsaved window: entries acted on, and not yet durable");
  return section("shards", ["Shards", key], services);
}

/** @type {(shard: Shard) => HTMLElement} */
function bar({ name, state, unsaved_entries }) {
  // The root keeps a window of one entry visible.
  const height = `${100 * Math.sqrt(Math.min(1, unsaved_entries / FULL_WINDOW))}%`;
  return html("span", { class: `shard ${toneOfShard(state)}`, title: name }, html("span", { style: { height } }));
}

/** @type {(shards: Shard[]) => HTMLElement} */
const figures = (shards) =>
  table(shards, {
    Shard: (shard) => shard.name,
    ...(shards.some((shard) => shard.instances) && { Instances: (shard) => shard.instances?.join(", ") }),
    State: (shard) => badge(shard.state, toneOfShard(shard.state)),
    Leader: (shard) => shard.leader ?? "none",
    Replicas: (shard) => shard.replicas.join(", "),
    Unsaved: (shard) => whole(shard.unsaved_entries),
    Undecided: (shard) => whole(shard.undecided_actions),
    Why: ({ problems, waiting_for }) => lines([...problems, waiting_for && `It waits for ${listed(waiting_for)}.`]),
  });
