// Formats numbers, sizes and times for display.

const SIZE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];

export const formatCount = (count) => Math.round(count).toLocaleString("en");

/** Keeps three significant digits, but never rounds away a digit before the decimal point. */
export function formatNumber(value) {
  return value >= 100 ? formatCount(value) : String(Number(value.toPrecision(3)));
}

export function formatSize(byteCount) {
  const exponent = Math.floor(Math.log2(Math.max(byteCount, 1)) / 10);
  return `${formatNumber(byteCount / 1024 ** exponent)} ${SIZE_UNITS[exponent]}`;
}

/** Formats a sum that lacks the values of some nodes unless `isComplete`. */
export function formatTotal(total, isComplete, format) {
  if (isComplete) return format(total);
  return total > 0 ? `at least ${format(total)}` : "unknown";
}

export const formatThroughput = (bytesPerSecond) => `${formatSize(bytesPerSecond)}/s`;
export const formatMilliseconds = (milliseconds) => `${formatNumber(milliseconds)} ms`;

export function formatDuration(seconds) {
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

export function formatTime(unixMilliseconds) {
  return new Date(unixMilliseconds).toISOString().slice(0, 19).replace("T", " ");
}
