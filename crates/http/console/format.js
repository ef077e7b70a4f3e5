// Numbers and times as text.

const COUNT_FORMAT = new Intl.NumberFormat("en");
const SHORT_FORMAT = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB", "PB"];
const TIME_UNITS = [
  ["d", 86_400_000],
  ["h", 3_600_000],
  ["min", 60_000],
  ["s", 1000],
];

export function formatCount(count) {
  return COUNT_FORMAT.format(count);
}

export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatBytes(byteCount) {
  const power = Math.min(Math.floor(Math.log10(Math.max(byteCount, 1)) / 3), BYTE_UNITS.length - 1);
  return `${SHORT_FORMAT.format(byteCount / 1000 ** power)} ${BYTE_UNITS[power]}`;
}

export function formatRate(bytesPerSecond) {
  return `${formatBytes(bytesPerSecond)}/s`;
}

export function formatLatency(microseconds) {
  return `${SHORT_FORMAT.format(microseconds / 1000)} ms`;
}

/** In its two largest units, rounded down. */
export function formatDuration(durationMs) {
  const index = TIME_UNITS.findIndex(([, ms]) => durationMs >= ms);
  if (index < 0) return "0 s";
  const [[unit, unitMs], [minorUnit, minorMs] = []] = TIME_UNITS.slice(index);
  const minorCount = Math.floor((durationMs % unitMs) / minorMs);
  return `${Math.floor(durationMs / unitMs)} ${unit}${minorCount ? ` ${minorCount} ${minorUnit}` : ""}`;
}

/** In UTC. A record can have a timestamp that is not a date. */
export function formatTime(timeMs) {
  const date = new Date(Number(timeMs));
  if (timeMs < 0 || Number.isNaN(date.getTime())) return String(timeMs);
  return date.toISOString().replace("T", " ").replace("Z", "");
}

/** The API needs the zone that `formatTime` omits. Other text stays as it is. */
export function addTimeZone(text) {
  return /^\s*\d{4}-\d\d-\d\d[ T][\d:.]+\s*$/.test(text) ? `${text.trim()}Z` : text;
}

export function formatClockTime(timeMs) {
  return new Date(timeMs).toISOString().slice(11, 19);
}
