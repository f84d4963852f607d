// Building elements. Text always goes in as text, because workflows' ids come from clients.

export const byId = (id) => document.getElementById(id);

export const html = (name, attributes, ...children) => fill(document.createElement(name), attributes, children);

export const svg = (name, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", name), attributes, children);

function fill(element, { style, ...attributes }, children) {
  Object.assign(element.style, style);
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element[name] = value;
    else element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter((child) => child || child === 0));
  return element;
}

export const canvas = (width, height, label, ...children) =>
  svg("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": label }, children);

export const note = (text) => html("p", { class: "note" }, text);

/** Takes the words for each colour's class. */
export const legend = (words) =>
  html(
    "div",
    { class: "legend" },
    Object.entries(words).map(([kind, text]) => html("span", { class: kind }, text)),
  );

export const whole = (number) => Math.round(number).toLocaleString("en");

export const count = (number, noun) => `${whole(number)} ${noun}${number === 1 ? "" : "s"}`;

export const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);

export const serviceOf = (shard) => shard.slice(0, shard.lastIndexOf("/"));

/** Round numbers from zero until `most` is covered, in at most this many steps. */
export function ticks(most, steps) {
  const least = Math.max(most, 1) / steps;
  const power = 10 ** Math.floor(Math.log10(least));
  const step = [1, 2, 5, 10].map((factor) => factor * power).find((step) => step >= least);
  return Array.from({ length: Math.ceil(Math.max(most, 1) / step) + 1 }, (_, index) => +(index * step).toPrecision(6));
}
