// The views of a directory and of a file.

import { fetchJson } from "./api.js";
import { createLegend } from "./charts.js";
import {
  createBadge,
  createBlock,
  createCard,
  createElement,
  createFigures,
  createPathLink,
  createTable,
} from "./elements.js";
import { formatCount, formatDuration, formatNumber, formatSize, formatTime } from "./format.js";

const MAX_VERSION_COUNT = 15;
const MAX_TAG_COUNT = 200;
/** A fragment map takes hundreds of index queries, so it is refreshed less often. */
const FRAGMENT_MAP_MAX_AGE_MS = 10_000;
const FRAGMENT_LEVELS = [
  { maximum: 0, label: "hole", tone: "empty" },
  { maximum: 2, label: "1–2", tone: "teal" },
  { maximum: 16, label: "3–16", tone: "blue" },
  { maximum: 64, label: "17–64", tone: "violet" },
  { maximum: 256, label: "65–256", tone: "amber" },
  { maximum: Infinity, label: "over 256", tone: "red" },
];

let cachedFragmentMap;

export async function renderPath(path) {
  const status = await fetchJson("stat", path);
  const content = await (status.kind === "file" ? renderFile(status) : renderDirectory(path));
  return [renderBreadcrumbs(path), ...content];
}

export async function downloadVersion(path, version) {
  location.href = (await fetchJson("sign", path, { version, ttl: "1m" })).url;
}

function renderBreadcrumbs(path) {
  const names = path.split("/").filter(Boolean);
  const links = names.map((name, index) =>
    createPathLink(`/${names.slice(0, index + 1).join("/")}`, name),
  );
  return createElement("h1", { class: "breadcrumbs" }, createPathLink("/", "Files"), links);
}

async function renderDirectory(path) {
  const formatFileField = (key, format) => (entry) =>
    entry.kind === "file" ? format(entry[key]) : "";
  const columns = [
    [
      "Name",
      (entry) => createPathLink(entry.path, entry.name + (entry.kind === "file" ? "" : "/")),
      "wide",
    ],
    ["Version", formatFileField("version", formatCount), "number"],
    ["Size", formatFileField("size", formatSize), "number"],
    ["Modified (UTC)", formatFileField("modified_unix_ms", formatTime), "number"],
  ];
  const entries = await fetchJson("list", path);
  return [createCard("Entries", createTable(columns, entries, "The directory is empty."))];
}

async function renderFile(status) {
  const [versions, tags, fragmentMap] = await Promise.all([
    fetchJson("history", status.path, { count: MAX_VERSION_COUNT }),
    fetchJson("tags", status.path),
    fetchFragmentMap(status),
  ]);
  const figures = createFigures([
    ["Latest version", formatCount(status.version)],
    ["Size", formatSize(status.size)],
    ["Oldest contiguous version", formatCount(status.oldest_contiguous_version)],
    ["Tags", formatCount(tags.length)],
    ["Log group", status.log_group],
    ["Modified (UTC)", formatTime(status.modified_unix_ms)],
  ]);
  return [
    createCard("Summary", figures),
    renderFragmentMap(fragmentMap),
    createBlock("row", renderVersions(status.path, versions), renderTags(status.path, tags)),
  ];
}

async function fetchFragmentMap({ path, file_id: fileId }) {
  if (cachedFragmentMap?.fileId !== fileId || Date.now() > cachedFragmentMap.expiryTime) {
    const map = await fetchJson("fragments", path);
    cachedFragmentMap = { fileId, map, expiryTime: Date.now() + FRAGMENT_MAP_MAX_AGE_MS };
  }
  return cachedFragmentMap.map;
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
  return createCard(
    "Fragmentation",
    createElement("p", { class: "muted" }, description),
    createBlock("cells", cells),
    createLegend(FRAGMENT_LEVELS),
  );
}

function createDownloadButton(path, version) {
  return createElement(
    "button",
    { class: "link", "data-path": path, "data-version": version },
    "Download",
  );
}

function renderVersions(path, versions) {
  const columns = [
    ["Version", ({ version }) => formatCount(version), "number"],
    ["Time (UTC)", (summary) => formatTime(summary.committed_unix_ms)],
    [
      "Change",
      ({ kind, tags }) => [kind, ...tags.map((name) => createBadge(name, "violet"))],
      "wide",
    ],
    ["Written", (summary) => formatSize(summary.written_bytes), "number"],
    ["", ({ version }) => createDownloadButton(path, version)],
  ];
  return createCard("Newest versions", createTable(columns, versions, ""));
}

function renderTags(path, tags) {
  const columns = [
    ["Tag", ({ name }) => name, "wide"],
    ["Version", ({ version }) => formatCount(version), "number"],
    [
      "Expires",
      (tag) => (tag.ttl_seconds === null ? "never" : `in ${formatDuration(tag.ttl_seconds)}`),
    ],
    ["", ({ version }) => createDownloadButton(path, version)],
  ];
  const newestTags = tags.slice(-MAX_TAG_COUNT).reverse();
  return createCard("Newest tags", createTable(columns, newestTags, "The file has no tags."));
}
