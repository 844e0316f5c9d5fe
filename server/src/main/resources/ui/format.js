// @ts-check

const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];

/** @type {(count: number) => string} */
export const formatCount = (count) => count.toLocaleString("en-US");

/** @type {(seconds: number) => string} */
export const formatSeconds = (seconds) =>
  seconds < 120
    ? `${seconds.toFixed(2)} s`
    : seconds < 7200
      ? `${(seconds / 60).toFixed(1)} min`
      : `${(seconds / 3600).toFixed(1)} h`;

/** @type {(byteCount: number) => string} */
export const formatBytes = (byteCount) => {
  const unitIndex = Math.floor(Math.log2(Math.max(1, byteCount)) / 10);
  return `${(byteCount / 1024 ** unitIndex).toFixed(unitIndex === 0 ? 0 : 1)} ${BYTE_UNITS[unitIndex]}`;
};

/** @type {(seconds: number) => string} */
export const formatSecondsChange = (seconds) => `${seconds < 0 ? "−" : "+"}${formatSeconds(Math.abs(seconds))}`;

/** @type {(epochMillis: number) => string} */
export const formatTime = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "medium" }).format;

/** @type {(value: number, total: number) => string} */
export const formatShare = (value, total) => `${Math.round((100 * value) / total)}%`;

/** @type {(seconds: number) => string} An estimate has fewer digits than a measurement. */
export const formatEstimate = (seconds) =>
  `about ${seconds < 120 ? `${Math.ceil(seconds)} s` : `${Math.round(seconds / 60)} min`}`;

/** @type {(values: Record<string, number>) => number} */
export const sumValues = (values) => Object.values(values).reduce((sum, value) => sum + value, 0);
