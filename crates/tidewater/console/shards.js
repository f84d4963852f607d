// Every shard as one bar, grouped once by service and once by the machine that leads it.

import { byId, count, html, serviceOf } from "./draw.js";

/** A bar is full at this many unsaved entries: the usual number of flushes in flight. */
const FULL_WINDOW = 16;
const FEW_MACHINES = 12;

/** Gives what is wrong, in words. */
export function showShards({ shards, unwell = [] }, { layout }, counters) {
  const machineOf = new Map(layout.nodes.map((node) => [node.name, layout.machines[node.machine]]));
  const silent = layout.nodes.map((node) => node.name).filter((name) => !counters[name]);
  const services = [...Map.groupBy(shards, (shard) => serviceOf(shard.name))];
  byId("shards").style.setProperty("--widest", Math.max(...services.map(([, its]) => its.length)));
  byId("shards").replaceChildren(...services.flatMap(([name, its]) => [html("span", {}, name), bars(its, machineOf)]));

  const led = Map.groupBy(shards, (shard) => machineOf.get(shard.leader));
  const silentOn = Map.groupBy(silent, (node) => machineOf.get(node));
  const unwellOn = Map.groupBy(unwell, (node) => node.machine);
  const tile = (name) => machine(name, ...[led, silentOn, unwellOn].map((all) => all.get(name) ?? []), machineOf);
  byId("machines").classList.toggle("few", layout.machines.length <= FEW_MACHINES);
  byId("machines").replaceChildren(...layout.machines.map(tile));

  const sizes = [count(layout.machines.length, "machine"), count(layout.nodes.length, "node")];
  byId("summary").textContent = `${sizes.join(" · ")} · ${count(shards.length - 1, "shard")} and the coordinator`;
  const troubles = [
    [silent.length, "silent node"],
    [shards.filter((shard) => !shard.leader).length, "leaderless shard"],
    [shards.filter((shard) => shard.leader && !shard.caught_up).length, "degraded shard"],
    [shards.filter((shard) => shard.stalled_ms).length, "stalled shard"],
  ];
  const slow = unwell.filter(({ node, ailment }) => ailment !== "recovering" && !silent.includes(node));
  return [
    ...troubles.filter(([number]) => number > 0).map(([number, noun]) => count(number, noun)),
    ...new Set(slow.map(({ machine, ailment }) => `${machine} is unwell (${ailment.replace("_", " ")})`)),
  ];
}

function machine(name, shards, silent, unwell, machineOf) {
  const whys = unwell.map(({ node, why }) => ` ${node} is unwell: ${why}.`).join("");
  const words = `${name} leads ${count(shards.length, "shard")}. Silent nodes: ${silent.join(", ") || "none"}.${whys}`;
  const isAiling = silent.length > 0 || unwell.some(({ ailment }) => ailment !== "recovering");
  const attributes = { class: `machine ${isAiling ? "ailing" : ""}`, onmouseover: () => point(words) };
  return html("div", attributes, html("div", {}, name), bars(shards, machineOf));
}

function bars(shards, machineOf) {
  const bar = (shard) => {
    const state = !shard.leader ? "leaderless" : shard.caught_up && !shard.stalled_ms ? "" : "behind";
    // The root keeps a window of one entry visible.
    const height = `${100 * Math.sqrt(Math.min(1, shard.unsaved_entries / FULL_WINDOW))}%`;
    const onmouseover = (event) => {
      event.stopPropagation();
      point(describe(shard, machineOf), shard.name);
    };
    return html(
      "div",
      { class: `shard ${state}`, "data-shard": shard.name, onmouseover },
      html("span", { style: { height } }),
    );
  };
  return html("div", { class: "bars" }, shards.map(bar));
}

function describe({ name, leader, incarnation, replicas, caught_up, unsaved_entries, undecided_actions }, machineOf) {
  const members = `Replicas: ${replicas.join(", ")}${caught_up ? "" : " (not all caught up)"}.`;
  if (!leader) return `${name} has no leader. ${members}`;
  const window = `${unsaved_entries} unsaved, ${undecided_actions} undecided`;
  return `${name}: ${window}. Led by ${leader} on ${machineOf.get(leader)}, in incarnation ${incarnation}. ${members}`;
}

function point(words, shard) {
  byId("pointed").textContent = words;
  document.querySelectorAll(".shard").forEach((bar) => bar.classList.toggle("lit", bar.dataset.shard === shard));
}
