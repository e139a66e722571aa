// Figures and names as people read them. The API sends its 64-bit numbers as strings, so each of these takes either.

const rounded = (value) => value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });

export const count = (value) => Number(value).toLocaleString("en");

export function bytes(value) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const power = Math.min(Math.floor(Math.log2(Math.max(value, 1)) / 10), units.length - 1);
  return `${rounded(value / 1024 ** power)} ${units[power]}`;
}

export function duration(ms) {
  if (ms < 1000) return `${rounded(Number(ms))} ms`;
  if (ms < 120_000) return `${rounded(ms / 1000)} s`;
  if (ms < 7_200_000) return `${rounded(ms / 60_000)} min`;
  return `${rounded(ms / 3_600_000)} h`;
}

// "REASON_PAUSE_BUDGET" becomes "pause budget".
export const words = (name) => name.replace(/^(REASON|PHASE)_/, "").replaceAll("_", " ").toLowerCase();
