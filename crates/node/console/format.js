// Numbers, sizes and times, as people read them.

export const number = (value) => Math.round(value).toLocaleString("en-US");

export const count = (value, one, many = `${one}s`) =>
  `${number(value)} ${value === 1 ? one : many}`;

export const capital = (text) => text.charAt(0).toUpperCase() + text.slice(1);

export const folder = (path) => path.split("/").pop();

/** Keeps only the last two parts of any path in the text. */
export const shortenPaths = (text) =>
  text.replace(/(?:\/[^\s/,;]+)+(?=\/[^\s/,;]+\/[^\s/,;]+)/g, "…");

/** Puts disk-2 before disk-10. */
export const naturally = new Intl.Collator("en", { numeric: true }).compare;

export const clock = (milliseconds) => new Date(milliseconds).toLocaleTimeString("en-GB");

function scaled(value, units) {
  let unit = 0;
  for (; value >= 999.5 && unit < units.length - 1; unit++) value /= 1000;
  return Number(value.toPrecision(3)) + units[unit];
}

export const compact = (value) => scaled(value, ["", "k", "M", "G", "T"]);

export const bytes = (value) => scaled(value, [" B", " kB", " MB", " GB", " TB", " PB"]);

export const rate = (value) => `${bytes(value)}/s`;

export function latency(micros) {
  if (micros == null) return "–";
  const milliseconds = micros / 1000;
  if (milliseconds >= 999.5) return `${Number((milliseconds / 1000).toPrecision(2))} s`;
  return `${Number(milliseconds.toFixed(milliseconds < 10 ? 1 : 0))} ms`;
}

export function duration(seconds) {
  if (seconds < 90) return `${Math.max(0, Math.round(seconds))} s`;
  if (seconds < 5400) return `${Math.round(seconds / 60)} min`;
  if (seconds < 172_800) return `${Math.round(seconds / 3600)} h`;
  return `${Math.round(seconds / 86_400)} days`;
}

export const sum = (items, value) => items.reduce((total, item) => total + value(item), 0);

export const most = (items, value) => items.reduce((top, item) => Math.max(top, value(item)), 0);

/** A list of `[key, items]`, in the order in which the keys first appear. */
export function groupBy(items, keyOf) {
  const groups = new Map();
  for (const item of items) groups.set(keyOf(item), [...(groups.get(keyOf(item)) ?? []), item]);
  return [...groups];
}
