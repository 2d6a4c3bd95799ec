// Builds DOM elements. Strings always become text nodes, so a path or tag is never parsed as HTML.

import { encodePath } from "./api.js";

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat());
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return populateElement(element, attributes, children);
}

export const createBlock = (className, ...children) =>
  createElement("div", { class: className }, ...children);

export const createNote = (text) => createElement("p", { class: "muted" }, text);

export const createBadge = (text, tone = "") =>
  createElement("span", { class: `badge ${tone}` }, text);

export const createPathLink = (path, text = path) =>
  createElement("a", { href: `#${encodePath(path)}` }, text);

export const createCard = (title, ...children) =>
  createElement(
    "section",
    { class: "card", "aria-label": title },
    createElement("h2", {}, title),
    ...children,
  );

/** Lists `[label, value]` pairs. */
export function createFigures(pairs) {
  const createFigure = ([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value));
  return createElement("dl", {}, pairs.map(createFigure));
}

/** Each column is `[header, getCell, className]`, where `getCell` takes one of `rows`. */
export function createTable(columns, rows, emptyText) {
  if (rows.length === 0) return createNote(emptyText);
  const createRow = (tag, getContent) =>
    createElement(
      "tr",
      {},
      columns.map((column) => createElement(tag, { class: column[2] ?? "" }, getContent(column))),
    );
  const head = createElement(
    "thead",
    {},
    createRow("th", ([header]) => header),
  );
  const body = rows.map((row) => createRow("td", ([, getCell]) => getCell(row)));
  const table = createElement("table", {}, head, createElement("tbody", {}, body));
  return createElement("div", { class: "table", "data-view": location.hash }, table);
}

/** A table with buttons keeps its rows while the mouse is on it or the keyboard focus is in it, so
 * that no button changes just before a click. The style sheet labels it as paused. */
const isPaused = (node) =>
  node.dataset?.view === location.hash &&
  node.matches(".table:has(button):is(.mouse :hover, :has(:focus-visible))");

// After a tap, `:hover` keeps matching until the next tap, so it counts only for a mouse.
for (const type of ["pointerdown", "pointermove"]) {
  document.addEventListener(type, ({ pointerType }) =>
    document.body.classList.toggle("mouse", pointerType === "mouse"),
  );
}

/** Makes the children of `parent` equal to `nodes`, but keeps those that are unchanged, so that a
 * refresh preserves the selection, the focus and scroll positions. */
export function updateChildren(parent, nodes) {
  while (parent.childNodes.length > nodes.length) parent.lastChild.remove();
  nodes.forEach((node, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.append(node);
    else if (isPaused(current)) return;
    else if (!current.cloneNode().isEqualNode(node.cloneNode())) current.replaceWith(node);
    else if (current.value !== node.value) current.value = node.value;
    else updateChildren(current, [...node.childNodes]);
  });
}
