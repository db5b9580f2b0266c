export const ABSENT = "–";

const COUNT_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 1 });
const COMPACT_FORMAT = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });

/** @param {number | null} count */
export function formatCount(count) {
  return count === null ? ABSENT : COUNT_FORMAT.format(count);
}

/** @param {number} count */
export function formatCompactCount(count) {
  return COMPACT_FORMAT.format(count);
}

/**
 * @param {number | null} durationMs
 * @returns {[value: string, unit: string]}
 */
export function splitDuration(durationMs) {
  if (durationMs === null) return [ABSENT, ""];
  return durationMs < 1000 ? [formatCount(Math.round(durationMs)), "ms"] : [formatCount(durationMs / 1000), "s"];
}

/** @param {number | null} durationMs */
export function formatDuration(durationMs) {
  return splitDuration(durationMs).join(" ").trim();
}

/**
 * Returns the time of day in UTC.
 * @param {number} unixTimeMs
 */
export function formatTime(unixTimeMs) {
  return new Date(unixTimeMs).toISOString().slice(11, 19);
}

/** @param {number} unixTimeMs */
export function formatDateTime(unixTimeMs) {
  return new Date(unixTimeMs).toISOString().slice(0, 19).replace("T", " ");
}

/** @param {string} snakeCaseName */
export function formatName(snakeCaseName) {
  return snakeCaseName.charAt(0).toUpperCase() + snakeCaseName.slice(1).replaceAll("_", " ");
}

/** @param {string} hex */
export function abbreviateHex(hex) {
  return `${hex.slice(0, 8)}…${hex.slice(-4)}`;
}
