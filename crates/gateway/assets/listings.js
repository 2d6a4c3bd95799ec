// Tables with a filter and sorting. Both are in the URL fragment, like the position of the page.

import { createElement } from "./elements.js";
import { buildFragment, createPagedTable, parseQuery } from "./pagination.js";

/** Orders `step-9` before `step-10`. */
const collator = new Intl.Collator("en", { numeric: true });

const compareValues = (left = -1, right = -1) =>
  typeof left === "string" ? collator.compare(left, right) : left - right;

/**
 * Like `createPagedTable`, for rows that have a `name`. A column is sortable if its fourth item is a
 * property of the rows. `renderTotals` receives the rows that pass the filter.
 */
export function createListing(name, columns, rows, emptyText, renderTotals = () => []) {
  const query = parseQuery();
  const [filter, order] = [query.get(`${name}-filter`) ?? "", query.get(`${name}-sort`) ?? ""];
  const [property, sign] = order.startsWith("-") ? [order.slice(1), -1] : [order, 1];
  const matches = rows.filter((row) => row.name.toLowerCase().includes(filter.toLowerCase()));
  if (columns.some((column) => column[3] === property)) {
    matches.sort((left, right) => sign * compareValues(left[property], right[property]));
  }
  const addSortLink = ([header, getCell, className, key]) => {
    if (!key) return [header, getCell, className];
    const href = buildFragment({ [`${name}-sort`]: order === key ? `-${key}` : key, [name]: 0 });
    const arrow = key === property ? (sign > 0 ? " ↑" : " ↓") : "";
    return [createElement("a", { href }, header + arrow), getCell, className];
  };
  const text = rows.length > 0 ? "No name matches the filter." : emptyText;
  return [
    renderTotals(matches),
    createFilterInput(name, filter),
    createPagedTable(name, columns.map(addSortLink), matches, text),
  ].flat();
}

/** Stores the text of a filter in the URL fragment, without an entry in the browser's history. */
export function applyFilter({ dataset: { listing }, value }) {
  history.replaceState(null, "", buildFragment({ [`${listing}-filter`]: value, [listing]: 0 }));
}

/** The text is no attribute, so a refresh keeps the element and its cursor. */
function createFilterInput(name, text) {
  const input = createElement("input", {
    type: "search",
    placeholder: "Filter by name",
    "aria-label": "Filter",
    "data-listing": name,
  });
  input.value = text;
  return input;
}
