// The views of a directory and of a file.

import { fetchJson } from "./api.js";
import { createLegend } from "./charts.js";
import {
  createBadge,
  createBlock,
  createElement,
  createFigures,
  createNote,
  createPathLink,
  createTable,
} from "./elements.js";
import { formatCount, formatDuration, formatNumber, formatSize, formatTime } from "./format.js";
import { createListing } from "./listings.js";
import { createPageLink, getPosition } from "./pagination.js";
import { createReportCard, getReport } from "./reports.js";

const PAGE_VERSION_COUNT = 50;
/** A fragment map takes hundreds of index queries, so it is refreshed less often. */
const FRAGMENT_MAP_INTERVAL_MS = 10_000;
const FRAGMENT_LEVELS = [
  { maximum: 0, label: "hole", tone: "empty" },
  { maximum: 2, label: "1–2", tone: "teal" },
  { maximum: 16, label: "3–16", tone: "blue" },
  { maximum: 64, label: "17–64", tone: "violet" },
  { maximum: 256, label: "65–256", tone: "amber" },
  { maximum: Infinity, label: "over 256", tone: "red" },
];

export function renderPath(path) {
  const report = getReport("stat", path);
  const isDirectory = report.value?.kind === "directory";
  const cards = isDirectory ? renderDirectory(path) : renderFile(report);
  return [renderOutage(getReport("health")), renderBreadcrumbs(path), ...cards];
}

/** The requests of the cards wait for the cluster until their timeout, so they report no outage. */
function renderOutage(health) {
  const text = health.isStale
    ? "The state of the cluster is unknown, so this page may be outdated."
    : "The cluster is unavailable, so this page may be outdated or incomplete.";
  const banner = createElement("p", { class: "outage", role: "status" }, text);
  banner.hidden = !health.isStale && health.value !== "unavailable";
  return banner;
}

/** Saves version 7 of `grid.nc` as `grid.v7.nc`. `file` is the key, which overrides `path`. */
export async function downloadVersion({ path, file, version }) {
  const signed = await fetchJson("sign", path, { file, version, ttl: "1m" });
  const { pathname, search } = new URL(signed.url);
  const [, stem, extension = ""] = path.match(/\/([^/]+?)(\.[^./]+)?$/);
  const download = `${stem}.v${version}${extension}`;
  createElement("a", { href: pathname + search, download }).click();
}

function renderBreadcrumbs(path) {
  const names = path.split("/").filter(Boolean);
  const links = names.map((name, index) =>
    createPathLink(`/${names.slice(0, index + 1).join("/")}`, name),
  );
  return createElement("h1", { class: "breadcrumbs" }, createPathLink("/", "Files"), links);
}

function renderDirectory(path) {
  const createFileColumn = (header, key, format, className) => [
    header,
    (entry) => (entry.kind === "file" ? format(entry[key]) : ""),
    className,
    key,
  ];
  const columns = [
    [
      "Name",
      (entry) => createPathLink(entry.path, entry.name + (entry.kind === "directory" ? "/" : "")),
      "wide",
      "name",
    ],
    createFileColumn("Version", "version", formatCount, "number"),
    createFileColumn("Size", "size", formatSize, "number"),
    createFileColumn("Modified (UTC)", "modified_unix_ms", formatTime, "number optional"),
  ];
  const renderTotals = (entries) => {
    const files = entries.filter(({ kind }) => kind === "file");
    return createFigures([
      ["Files", formatCount(files.length)],
      ["Size of these files", formatSize(files.reduce((sum, { size }) => sum + size, 0))],
      ["Subdirectories", formatCount(entries.length - files.length)],
    ]);
  };
  const renderEntries = (entries) =>
    createListing("page", columns, entries, "The directory is empty.", renderTotals);
  return [createReportCard("Entries", getReport("list", path), renderEntries)];
}

function renderFile(report) {
  const summary = createReportCard("Summary", report, renderSummary);
  if (!report.value) return [summary];
  // With the key, all cards describe one file even while another takes over the path.
  const { path } = report.value;
  const file = formatFileKey(report.value);
  const createButton = ({ version }) => createDownloadButton(report.value, version);
  // A directory tag has one version of the file, whatever has happened to the live one.
  const isTagged = report.value.tag_version !== undefined;
  const selection = isTagged ? { file, version: report.value.version } : { file };
  const fragmentMap = getReport("fragments", path, selection, FRAGMENT_MAP_INTERVAL_MS);
  const fragmentCard = createReportCard("Fragmentation", fragmentMap, renderFragmentMap);
  if (isTagged) return [summary, fragmentCard];
  const before = getPosition("before");
  const page = { count: PAGE_VERSION_COUNT + 1, ...(before > 0 && { before }) };
  const versions = getReport("history", path, { file, ...page });
  const tags = getReport("tags", path, { file });
  return [
    summary,
    createBlock(
      "row",
      createReportCard("Versions", versions, (value) => renderVersions(value, createButton)),
      createReportCard("Tags", tags, (value) => renderTags(value, createButton)),
    ),
    // Its height changes with the file's size, which must not move the download buttons.
    fragmentCard,
  ];
}

const formatFileKey = (status) => `${status.log_group}-${status.file_id}`;

function createDownloadButton(status, version) {
  const file = formatFileKey(status);
  return createElement(
    "button",
    { class: "link", "data-path": status.path, "data-file": file, "data-version": version },
    "Download",
  );
}

function renderSummary(status) {
  const isTagged = status.tag_version !== undefined;
  const isSelected = isTagged || status.version !== status.latest_version;
  const figures = createFigures([
    [isSelected ? "Selected version" : "Latest version", formatCount(status.version)],
    ["Size", formatSize(status.size)],
    isTagged
      ? ["Version of the directory tag", formatCount(status.tag_version)]
      : ["Oldest contiguous version", formatCount(status.oldest_contiguous_version)],
    ["Log group", status.log_group],
    ["Modified (UTC)", formatTime(status.modified_unix_ms)],
  ]);
  return isSelected ? [figures, createDownloadButton(status, status.version)] : figures;
}

function renderFragmentMap(map) {
  const counts = map.fragment_counts;
  const cells = counts.map((count, index) =>
    createElement("i", {
      class: FRAGMENT_LEVELS.find(({ maximum }) => count <= maximum).tone,
      title: `${formatCount(count)} fragments at offset ${formatSize(index * map.stride_bytes)}`,
    }),
  );
  const mean = counts.reduce((sum, count) => sum + count, 0) / (counts.filter(Boolean).length || 1);
  const description =
    `Fragments per ${formatSize(map.block_bytes)} block of version ${formatCount(map.version)}, ` +
    `sampled every ${formatSize(map.stride_bytes)}. A block with data has ${formatNumber(mean)} on average.`;
  return [createNote(description), createBlock("cells", cells), createLegend(FRAGMENT_LEVELS)];
}

function renderVersions(versions, createButton) {
  const columns = [
    ["Version", ({ version }) => formatCount(version), "number"],
    ["Time (UTC)", (summary) => formatTime(summary.committed_unix_ms), "optional"],
    [
      "Change",
      ({ kind, tags }) => [kind, ...tags.map((name) => createBadge(name, "violet"))],
      "wide",
    ],
    ["Written", (summary) => formatSize(summary.written_bytes), "number"],
    ["", createButton],
  ];
  const rows = versions.slice(0, PAGE_VERSION_COUNT);
  const links = [
    getPosition("before") > 0 ? createPageLink("Newest", "before", 0) : "",
    versions.length > rows.length ? createPageLink("Older", "before", rows.at(-1).version) : "",
  ];
  return [createTable(columns, rows, "No older version is retained."), createBlock("pages", links)];
}

function renderTags(tags, createButton) {
  const columns = [
    ["Tag", ({ name }) => name, "wide", "name"],
    ["Version", ({ version }) => formatCount(version), "number", "version"],
    [
      "Expires",
      (tag) => (tag.ttl_seconds === null ? "never" : `in ${formatDuration(tag.ttl_seconds)}`),
    ],
    ["", createButton],
  ];
  return createListing("tags", columns, tags.toReversed(), "The file has no tags.");
}
