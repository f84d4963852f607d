// Updates elements in place. Replacing them at each refresh would take away the focus, a selection, and what is unfolded.

import { html } from "./draw.js";

/**
 * @param {HTMLElement} parent
 * @param {import("./draw.js").Children} children What it is to hold.
 */
export function morph(parent, children) {
  matchChildren(parent, html("div", {}, children));
}

/**
 * @param {HTMLElement} shown
 * @param {HTMLElement} wanted
 */
function matchChildren(shown, wanted) {
  const [old, fresh] = [[...shown.childNodes], [...wanted.childNodes]];
  old.slice(fresh.length).forEach((node) => node.remove());
  for (const [index, node] of fresh.entries()) {
    const kept = old[index];
    if (!kept) shown.append(node);
    else if (kept.nodeName !== node.nodeName) kept.replaceWith(node);
    else if (kept instanceof HTMLElement && node instanceof HTMLElement) matchElement(kept, node);
    else if (kept.nodeValue !== node.nodeValue) kept.nodeValue = node.nodeValue;
  }
}

/**
 * @param {HTMLElement} shown
 * @param {HTMLElement} wanted
 */
function matchElement(shown, wanted) {
  for (const name of new Set([...shown.getAttributeNames(), ...wanted.getAttributeNames()])) {
    const value = wanted.getAttribute(name);
    if (name === "open" || value === shown.getAttribute(name)) continue;
    // The content security policy forbids setting a style as an attribute.
    if (name === "style") shown.style.cssText = wanted.style.cssText;
    else if (value === null) shown.removeAttribute(name);
    else shown.setAttribute(name, value);
  }
  shown.onclick = wanted.onclick;
  matchChildren(shown, wanted);
}
