// Links between the pages of a table. Their positions are in the URL fragment: `#PATH?QUERY`.

import { createBlock, createElement, createTable } from "./elements.js";
import { formatCount } from "./format.js";

const PAGE_ROW_COUNT = 100;

export const parseQuery = () => new URLSearchParams(location.hash.split("?")[1]);

/** Returns 0 on the first page. */
export const getPosition = (name) => Math.max(0, parseInt(parseQuery().get(name)) || 0);

/** Returns the current fragment with the values of `changes`. */
export function buildFragment(changes) {
  const query = parseQuery();
  for (const [name, value] of Object.entries(changes)) {
    if (value) query.set(name, value);
    else query.delete(name);
  }
  return `${location.hash.split("?")[0]}?${query}`;
}

export const createPageLink = (text, name, position) =>
  createElement("a", { href: buildFragment({ [name]: position }) }, text);

/** Like `createTable`, for the page whose index is the position `name`. */
export function createPagedTable(name, columns, rows, emptyText) {
  if (rows.length <= PAGE_ROW_COUNT) return [createTable(columns, rows, emptyText)];
  const lastIndex = Math.ceil(rows.length / PAGE_ROW_COUNT) - 1;
  const index = Math.min(getPosition(name), lastIndex);
  const start = index * PAGE_ROW_COUNT;
  const end = Math.min(start + PAGE_ROW_COUNT, rows.length);
  const targets = { First: 0, Previous: index - 1, Next: index + 1, Last: lastIndex };
  const links = Object.entries(targets).map(([text, target]) =>
    target === index || target < 0 || target > lastIndex
      ? createElement("span", {}, text)
      : createPageLink(text, name, target),
  );
  const range = `${formatCount(start + 1)}–${formatCount(end)} of ${formatCount(rows.length)}`;
  return [createTable(columns, rows.slice(start, end)), createBlock("pages", range, links)];
}
