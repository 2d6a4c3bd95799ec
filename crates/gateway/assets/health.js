// The summary of the cluster's health, and the states of its nodes and groups.

import { createLegend, createStackedBar } from "./charts.js";
import {
  createBadge,
  createBlock,
  createElement,
  createFigures,
  createNote,
  createTable,
} from "./elements.js";
import { formatCount, formatDuration, formatSize, formatTotal } from "./format.js";

const HEALTH_TONES = { healthy: "teal", degraded: "amber", unavailable: "red" };
const NODE_TONES = { up: "teal", draining: "amber", down: "red", lost: "red" };

/** Returns whether the totals over log groups are complete and current. */
export const hasAllLogs = (status) =>
  status.raft_groups.every(({ id, log }) => id === 0 || log?.is_leader);

/** Returns whether the totals over storage nodes are complete. */
export const hasAllStorage = (status) =>
  status.nodes.every((node) => !node.roles.storage || node.storage);

export function renderHealth(report) {
  const createSection = (tone, headline, ...children) =>
    createElement(
      "section",
      { class: "card health", "aria-label": "Health" },
      createElement("h1", {}, createElement("i", { class: tone }), headline),
      ...children,
    );
  if (report.isStale) {
    const note = createNote(`No status has arrived for ${formatDuration(report.ageMs / 1000)}.`);
    return createSection("gray", "The state of the cluster is unknown", note);
  }
  const status = report.value;
  if (!status) return createSection("gray", "Loading…");
  const createList = (className, sentences) =>
    createElement(
      "ul",
      { class: className },
      sentences.map((sentence) => createElement("li", {}, sentence)),
    );
  return createSection(
    HEALTH_TONES[status.health],
    `The cluster is ${status.health}`,
    renderTotals(status),
    createList("risks", status.risks),
    createList("problems", status.problems),
  );
}

function renderTotals(status) {
  const formatLogTotal = (total, format) => (hasAllLogs(status) ? format(total) : "unknown");
  const sumLogs = (key) => status.raft_groups.reduce((sum, { log }) => sum + (log?.[key] ?? 0), 0);
  const formatPieces = (count) => `${formatCount(count)} pieces`;
  const nodes = status.nodes.filter(({ state }) => state !== "lost");
  const backlog = formatTotal(status.repair_backlog_count, hasAllStorage(status), formatPieces);
  return createFigures([
    ["Nodes up", `${nodes.filter((node) => node.is_up).length} of ${nodes.length}`],
    ["Files", formatLogTotal(sumLogs("file_count"), formatCount)],
    ["Client leases", formatLogTotal(sumLogs("lease_count"), formatCount)],
    ["Repair backlog", backlog],
    ["Compaction backlog", formatLogTotal(status.compaction_backlog_bytes, formatSize)],
  ]);
}

function renderNodeState(node) {
  let state = node.state === "active" ? "up" : node.state;
  if (!node.is_up && state !== "lost") state = "down";
  return createBadge(state, NODE_TONES[state]);
}

function renderDiskUsage({ used_bytes: used, free_bytes: free }) {
  return createStackedBar([{ value: used, tone: "blue" }], used + free);
}

export function renderNodes({ nodes }) {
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
    ["Used", ({ storage }) => (storage ? formatSize(storage.used_bytes) : "–"), "number"],
    ["Free", ({ storage }) => (storage ? formatSize(storage.free_bytes) : "–"), "number"],
  ];
  return createTable(columns, nodes, "");
}

function selectGroupTone(group, quorumCount) {
  if (group.available_member_count < quorumCount) return "red";
  if (group.available_member_count < group.members.length) return "amber";
  return group.is_changing ? "blue" : "teal";
}

export function renderStorageGroups({ storage_groups: groups }) {
  const createCell = (group) =>
    createElement("i", {
      class: selectGroupTone(group, group.scheme.data_count + 1),
      title: `Group ${group.id}, epoch ${group.epoch}: ${group.members.join(", ")}`,
    });
  const legend = createLegend([
    { label: "complete", tone: "teal" },
    { label: "copying", tone: "blue" },
    { label: "one member down", tone: "amber" },
    { label: "refuses writes", tone: "red" },
  ]);
  return [createBlock("cells", groups.map(createCell)), legend];
}

export function renderRaftGroups({ raft_groups: groups }) {
  const formatLogField =
    (key, format) =>
    ({ log }) =>
      log?.is_leader ? format(log[key]) : "–";
  const renderMembers = (group) =>
    createBadge(
      `${group.available_member_count} of ${group.members.length}`,
      selectGroupTone(group, group.quorum_count),
    );
  const columns = [
    ["Group", ({ id }) => (id === 0 ? "root" : `log ${id}`)],
    ["Leader", ({ leader }) => leader ?? createBadge("none", "red")],
    ["Members", renderMembers],
    ["Term", ({ term }) => (term ? formatCount(term) : "–"), "number"],
    ["Files", formatLogField("file_count", formatCount), "number"],
    ["Pins", formatLogField("pin_count", formatCount), "number"],
    ["Index", formatLogField("index_bytes", formatSize), "number"],
    ["Retained", formatLogField("live_piece_bytes", formatSize), "number"],
  ];
  return createTable(columns, groups, "");
}
