// Polls the reports that the current view uses, each on its own, and tracks their age.

import { fetchJson } from "./api.js";
import { createBadge, createCard, createNote } from "./elements.js";
import { formatDuration } from "./format.js";

const POLL_INTERVAL_MS = 2000;
/** A report is stale once its next response is overdue by this long. */
const MAX_RESPONSE_DELAY_MS = 4000;

/** By resource, path and parameters. */
let reports = new Map();
let previousReports;

/** Dispatches "response" after each poll. Its `detail` is the error of a failed one. */
export const reportEvents = new EventTarget();

class Report {
  /** The latest successful response, or undefined. */
  value;
  /** The error of the latest poll, or undefined. */
  error;
  #updateTime = Date.now();
  #intervalMs;
  #controller = new AbortController();

  constructor(request, intervalMs) {
    this.#intervalMs = intervalMs;
    this.#pollUntilStopped(request, this.#controller.signal);
  }

  get ageMs() {
    return Date.now() - this.#updateTime;
  }

  get isStale() {
    return Boolean(this.error) || this.ageMs > this.#intervalMs + MAX_RESPONSE_DELAY_MS;
  }

  stopPolling() {
    this.#controller.abort();
  }

  async #pollUntilStopped(request, signal) {
    for (;;) {
      const [{ value, reason }] = await Promise.allSettled([fetchJson(...request, signal)]);
      if (signal.aborted) return;
      this.error = reason;
      if (!reason) [this.value, this.#updateTime] = [value, Date.now()];
      reportEvents.dispatchEvent(new CustomEvent("response", { detail: reason }));
      await new Promise((resolve) => setTimeout(resolve, this.#intervalMs));
    }
  }
}

/** Returns the result of `renderView`, and stops polling the reports that it did not use. */
export function trackReports(renderView) {
  [previousReports, reports] = [reports, new Map()];
  try {
    return renderView();
  } finally {
    for (const [key, report] of previousReports) if (!reports.has(key)) report.stopPolling();
  }
}

/** Returns the current state of a report without waiting. Call it within `trackReports`. */
export function getReport(resource, path = "", parameters = {}, intervalMs = POLL_INTERVAL_MS) {
  const request = [resource, path, parameters];
  const key = JSON.stringify(request);
  reports.set(key, reports.get(key) ?? previousReports.get(key) ?? new Report(request, intervalMs));
  return reports.get(key);
}

export const findReportError = () => [...reports.values()].find(({ error }) => error)?.error;

/** Shows the result of `renderValue`, marked if it is stale, or else why there is no value. */
export function createReportCard(title, report, renderValue) {
  if (report.value === undefined) {
    return createCard(title, createNote(report.error ? "Not available." : "Loading…"));
  }
  const card = createCard(title, ...[renderValue(report.value)].flat());
  if (report.isStale) {
    const age = formatDuration(report.ageMs / 1000);
    card.firstChild.append(createBadge(`stale: ${age} old`, "amber stale"));
  }
  return card;
}
