// The busiest tokens, machines and directories.

import { createBlock, createPathLink, createTable } from "./elements.js";
import { formatNumber, formatThroughput } from "./format.js";
import { createReportCard } from "./reports.js";

const MAX_ROW_COUNT = 5;
const FILE_COLUMNS = [
  ["Writes/s", (row) => formatNumber(row.writes), "number"],
  ["Written", (row) => formatThroughput(row.write_bytes), "number"],
];
const CALLER_COLUMNS = [
  ["Requests/s", (row) => formatNumber(row.requests), "number optional"],
  ...FILE_COLUMNS,
  ["Read", (row) => formatThroughput(row.read_bytes), "number"],
];

export function renderLoad(report) {
  const renderCard = (key, columns) =>
    createReportCard(`Busiest ${key}`, report, (load) =>
      createTable(columns, load[key].slice(0, MAX_ROW_COUNT), "None in the last 10 s."),
    );
  const nameColumn = ["Name", ({ name }) => name, "wide"];
  return [
    createBlock(
      "row",
      renderCard("tokens", [nameColumn, ...CALLER_COLUMNS]),
      renderCard("machines", [nameColumn, ...CALLER_COLUMNS]),
    ),
    renderCard("directories", [
      ["Path", ({ name }) => createPathLink(name), "wide"],
      ...FILE_COLUMNS,
      ["Reads/s", (row) => formatNumber(row.reads), "number"],
    ]),
  ];
}
