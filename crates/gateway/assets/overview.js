// The overview: health, traffic, space, nodes and groups.

import { createLegend, createLineChart, createStackedBar } from "./charts.js";
import {
  createBlock,
  createElement,
  createFigures,
  createNote,
  createPathLink,
  createTable,
} from "./elements.js";
import {
  formatCount,
  formatMilliseconds,
  formatNumber,
  formatSize,
  formatThroughput,
} from "./format.js";
import {
  hasAllLogs,
  hasAllStorage,
  renderHealth,
  renderNodes,
  renderRaftGroups,
  renderStorageGroups,
} from "./health.js";
import { renderLoad } from "./load.js";
import { createReportCard, getReport } from "./reports.js";

const INCOMPLETE_TEXT = "Unknown: not all log groups answer.";
const MAX_USAGE_ROW_COUNT = 5;
const SPACE_CATEGORIES = [
  { key: "visible_bytes", label: "visible", tone: "blue" },
  { key: "history_bytes", label: "history", tone: "teal" },
  { key: "tagged_bytes", label: "tagged", tone: "violet" },
  { key: "pinned_bytes", label: "pinned", tone: "amber" },
  { key: "trash_bytes", label: "trash", tone: "gray" },
];

export function renderOverview() {
  const names = ["status", "activity", "hot-files", "usage"];
  const [status, activity, hotFiles, usage] = names.map((name) => getReport(name));
  return [
    renderHealth(status),
    createBlock("row", renderTraffic(activity)),
    ...renderLoad(getReport("load")),
    createBlock(
      "row",
      createBlock(
        "column",
        createReportCard("Hot files", hotFiles, (files) => renderHotFiles(files, activity.value)),
        createReportCard("Held versions", usage, renderHeldVersions),
      ),
      createReportCard("Space", usage, (value) => renderSpace(value, status)),
    ),
    createBlock(
      "row",
      createBlock(
        "column",
        createReportCard("Nodes", status, renderNodes),
        createReportCard("Storage groups", status, renderStorageGroups),
      ),
      createReportCard("Raft groups", status, renderRaftGroups),
    ),
  ];
}

function renderTraffic(activity) {
  const renderChart = (title, series, formatValue) =>
    createReportCard(title, activity, (samples) => {
      const values = series.map(({ key, label = "", tone }) => {
        const value = samples.at(-1)?.[key] ?? null;
        const text = value === null ? "–" : formatValue(value);
        return createElement("span", {}, text, createElement("small", { class: tone }, label));
      });
      return [createBlock("headline", values), createLineChart(samples, series, formatValue)];
    });
  const latencySeries = [
    { key: "commit_p50_ms", label: "p50", tone: "violet" },
    { key: "commit_p99_ms", label: "p99", tone: "amber" },
  ];
  return [
    renderChart("Writes per second", [{ key: "writes_per_second", tone: "blue" }], formatNumber),
    renderChart(
      "Write throughput",
      [{ key: "write_bytes_per_second", tone: "teal" }],
      formatThroughput,
    ),
    renderChart("Commit latency at the leaders", latencySeries, formatMilliseconds),
  ];
}

const renderFileName = (file) =>
  file.path ? createPathLink(file.path) : `file ${file.file_id} (no known path)`;

function renderHotFiles(files, samples) {
  const renderShare = (file) =>
    createStackedBar([{ value: file.writes_per_second, tone: "blue" }], files[0].writes_per_second);
  const columns = [
    ["File", renderFileName, "wide"],
    ["", renderShare, "share"],
    ["Writes/s", (file) => formatNumber(file.writes_per_second), "number"],
    ["Throughput", (file) => formatThroughput(file.write_bytes_per_second), "number"],
    ["Version", (file) => formatCount(file.version), "number"],
  ];
  const isIdle = samples?.at(-1)?.writes_per_second === 0;
  return createTable(columns, files, isIdle ? "No file is being written." : "None is known.");
}

const listSegments = (usage) =>
  SPACE_CATEGORIES.map((category) => ({ ...category, value: usage[category.key] ?? 0 }));
const countBytes = (usage) => listSegments(usage).reduce((sum, { value }) => sum + value, 0);

function renderSpace(usage, { value: status, isStale }) {
  if (!usage.is_complete) return createNote(INCOMPLETE_TEXT);
  const hasLogs = status && !isStale && hasAllLogs(status);
  const formatSpace = (key, isKnown) => (isKnown ? formatSize(status.space[key]) : "unknown");
  const figures = createFigures([
    ["Retained", formatSpace("retained_bytes", hasLogs && status.space.retained_bytes !== null)],
    ["Stored with redundancy", formatSpace("stored_bytes", hasLogs && hasAllStorage(status))],
    ["Referenced by files", formatSize(countBytes(usage))],
  ]);
  const legend = listSegments(usage).map(({ label, value, tone }) => ({
    label: `${formatSize(value)} ${label}`,
    tone,
  }));
  const columns = [
    ["File", renderFileName, "wide"],
    ["", (file) => createStackedBar(listSegments(file), countBytes(usage.files[0])), "share"],
    ["Referenced", (file) => formatSize(countBytes(file)), "number"],
  ];
  return [
    figures,
    createStackedBar(listSegments(usage), countBytes(usage)),
    createLegend(legend),
    createTable(columns, usage.files.slice(0, MAX_USAGE_ROW_COUNT), "No file holds data."),
    createNote("Data that clones share is retained once, and referenced by each."),
  ];
}

function renderHeldVersions({ files, is_complete: isComplete }) {
  const versions = files
    .flatMap((file) => file.held_versions.map((held) => ({ ...held, file })))
    .filter((held) => held.held_bytes > 0)
    .sort((left, right) => right.held_bytes - left.held_bytes)
    .slice(0, MAX_USAGE_ROW_COUNT);
  const columns = [
    ["Version", ({ file, version }) => [renderFileName(file), `@${version}`], "wide"],
    ["Held by", ({ holders }) => holders.join(", "), "wrapped"],
    ["Data", (held) => formatSize(held.held_bytes), "number"],
  ];
  if (!isComplete) return createNote(INCOMPLETE_TEXT);
  return createTable(columns, versions, "No tag or pin holds overwritten data.");
}
