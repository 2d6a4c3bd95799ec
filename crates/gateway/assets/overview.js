// The overview: health, traffic, space, nodes and groups.

import { fetchJson } from "./api.js";
import { createLegend, createLineChart, createStackedBar } from "./charts.js";
import {
  createBadge,
  createBlock,
  createCard,
  createElement,
  createFigures,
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

const HEALTH_TONES = { healthy: "teal", degraded: "amber", unavailable: "red" };
const NODE_TONES = { up: "teal", draining: "amber", down: "red", lost: "red" };
const QUORUM_COUNT = 2;
const MAX_USAGE_ROW_COUNT = 5;
const SPACE_CATEGORIES = [
  { key: "visible_bytes", label: "visible", tone: "blue" },
  { key: "history_bytes", label: "history", tone: "teal" },
  { key: "tagged_bytes", label: "tagged", tone: "violet" },
  { key: "pinned_bytes", label: "pinned", tone: "amber" },
  { key: "awaiting_reclamation_bytes", label: "to reclaim", tone: "gray" },
];

export async function renderOverview() {
  const reports = ["status", "activity", "hot-files", "usage"].map((name) => fetchJson(name));
  const [status, samples, hotFiles, usage] = await Promise.all(reports);
  return [
    renderHealth(status),
    createBlock("row", renderTraffic(samples)),
    createBlock(
      "row",
      createBlock("column", renderHotFiles(hotFiles), renderHeldVersions(usage.files)),
      renderSpace(status.space, usage),
    ),
    createBlock("row", renderNodes(status), renderRaftGroups(status.raft_groups)),
  ];
}

function renderHealth(status) {
  const sumLogs = (key) => status.raft_groups.reduce((sum, { log }) => sum + (log?.[key] ?? 0), 0);
  const nodes = status.nodes.filter(({ state }) => state !== "lost");
  const figures = createFigures([
    ["Nodes up", `${nodes.filter((node) => node.is_up).length} of ${nodes.length}`],
    ["Files", formatCount(sumLogs("file_count"))],
    ["Client leases", formatCount(sumLogs("lease_count"))],
    ["Repair backlog", `${formatCount(status.repair_backlog_count)} pieces`],
    ["Compaction backlog", formatSize(status.compaction_backlog_bytes)],
  ]);
  const indicator = createElement("i", { class: HEALTH_TONES[status.health] });
  return createElement(
    "section",
    { class: "card health", "aria-label": "Health" },
    createElement("h1", {}, indicator, `The cluster is ${status.health}`),
    figures,
    createElement(
      "ul",
      {},
      status.problems.map((problem) => createElement("li", {}, problem)),
    ),
  );
}

function renderTraffic(samples) {
  const renderChart = (title, series, formatValue) => {
    const values = series.map(({ key, label = "", tone }) => {
      const value = samples.at(-1)?.[key] ?? null;
      const text = value === null ? "–" : formatValue(value);
      return createElement("span", {}, text, createElement("small", { class: tone }, label));
    });
    return createCard(
      title,
      createBlock("headline", values),
      createLineChart(samples, series, formatValue),
    );
  };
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
  file.path ? createPathLink(file.path) : `removed file ${file.file_id}`;

function renderHotFiles(files) {
  const renderShare = (file) =>
    createStackedBar([{ value: file.writes_per_second, tone: "blue" }], files[0].writes_per_second);
  const columns = [
    ["File", renderFileName],
    ["", renderShare, "wide"],
    ["Writes/s", (file) => formatNumber(file.writes_per_second), "number"],
    ["Throughput", (file) => formatThroughput(file.write_bytes_per_second), "number"],
    ["Version", (file) => formatCount(file.version), "number"],
  ];
  return createCard("Hot files", createTable(columns, files, "No file is being written."));
}

const listSegments = (usage) =>
  SPACE_CATEGORIES.map((category) => ({ ...category, value: usage[category.key] ?? 0 }));
const countBytes = (usage) => listSegments(usage).reduce((sum, { value }) => sum + value, 0);

function renderSpace(space, usage) {
  const total = { ...space, ...usage };
  const legend = listSegments(total).map(({ label, value, tone }) => ({
    label: `${formatSize(value)} ${label}`,
    tone,
  }));
  const columns = [
    ["File", renderFileName],
    ["", (file) => createStackedBar(listSegments(file), countBytes(usage.files[0])), "wide"],
    ["Data", (file) => formatSize(countBytes(file)), "number"],
  ];
  const files = usage.files.slice(0, MAX_USAGE_ROW_COUNT);
  return createCard(
    "Space per replica",
    createStackedBar(listSegments(total), countBytes(total)),
    createLegend(legend),
    createTable(columns, files, "No file holds data."),
  );
}

function renderHeldVersions(files) {
  const versions = files
    .flatMap((file) => file.held_versions.map((held) => ({ ...held, file })))
    .filter((held) => held.held_bytes > 0)
    .sort((left, right) => right.held_bytes - left.held_bytes)
    .slice(0, MAX_USAGE_ROW_COUNT);
  const columns = [
    ["Version", ({ file, version }) => [renderFileName(file), `@${version}`]],
    ["Held by", ({ holders }) => holders.join(", "), "wide"],
    ["Data", (held) => formatSize(held.held_bytes), "number"],
  ];
  const table = createTable(columns, versions, "No tag or pin holds overwritten data.");
  return createCard("Held versions", table);
}

function renderNodeState(node) {
  let state = node.state === "active" ? "up" : node.state;
  if (!node.is_up && state !== "lost") state = "down";
  return createBadge(state, NODE_TONES[state]);
}

function renderDiskUsage({ used_bytes: used, free_bytes: free }) {
  return createStackedBar([{ value: used, tone: "blue" }], used + free);
}

function renderNodes({ nodes, storage_groups: groups }) {
  const columns = [
    ["Node", (node) => createElement("span", { title: node.address }, node.name)],
    ["State", renderNodeState],
    [
      "Roles",
      ({ roles }) =>
        Object.keys(roles)
          .filter((role) => roles[role])
          .join(", "),
    ],
    ["Domain", (node) => node.failure_domain],
    ["Disk", ({ storage }) => (storage ? renderDiskUsage(storage) : ""), "wide"],
    ["Used", ({ storage }) => (storage ? formatSize(storage.used_bytes) : ""), "number"],
    ["Free", ({ storage }) => (storage ? formatSize(storage.free_bytes) : ""), "number"],
  ];
  return createBlock(
    "column",
    createCard("Nodes", createTable(columns, nodes, "")),
    renderStorageGroups(groups),
  );
}

function selectGroupTone(group) {
  if (group.available_member_count < QUORUM_COUNT) return "red";
  if (group.available_member_count < group.members.length) return "amber";
  return group.is_changing ? "blue" : "teal";
}

function renderStorageGroups(groups) {
  const createCell = (group) =>
    createElement("i", {
      class: selectGroupTone(group),
      title: `Group ${group.id}, epoch ${group.epoch}: ${group.members.join(", ")}`,
    });
  const legend = createLegend([
    { label: "complete", tone: "teal" },
    { label: "copying", tone: "blue" },
    { label: "one member down", tone: "amber" },
    { label: "unavailable", tone: "red" },
  ]);
  return createCard("Storage groups", createBlock("cells", groups.map(createCell)), legend);
}

function renderRaftGroups(groups) {
  const formatLogField =
    (key, format) =>
    ({ log }) =>
      log ? format(log[key]) : "";
  const renderMembers = (group) =>
    createBadge(
      `${group.available_member_count} of ${group.members.length}`,
      selectGroupTone(group),
    );
  const columns = [
    ["Group", ({ id }) => (id === 0 ? "root" : `log ${id}`)],
    ["Leader", ({ leader }) => leader ?? createBadge("none", "red")],
    ["Members", renderMembers],
    ["Term", ({ term }) => formatCount(term), "number"],
    ["Files", formatLogField("file_count", formatCount), "number"],
    ["Pins", formatLogField("pin_count", formatCount), "number"],
    ["Index", formatLogField("index_bytes", formatSize), "number"],
    ["Retained", formatLogField("live_piece_bytes", formatSize), "number"],
  ];
  return createCard("Raft groups", createTable(columns, groups, ""));
}
