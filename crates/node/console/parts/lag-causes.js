// @ts-check
// Why a group lags: each partition's lag, the open transactions ahead of it, and its rebalances.

import { h } from "../dom.js";
import { capital, clock, count, duration, groupBy, most, number } from "../format.js";
import { badge, empty, table } from "./common.js";

/** @typedef {{ producer_id: string, first_offset: number, open_ms: number | null }} Obstruction */
/**
 * @typedef {object} Row
 * @property {string} topic
 * @property {number} partition
 * @property {number | null} committed
 * @property {number | null} end
 * @property {number | null} lag
 * @property {number | null} lag_ms
 * @property {number | null} in_flight
 * @property {Obstruction | null} open_transaction
 */
/** @typedef {{ producer_id: string, transactional_id: string, timeout_ms: number }} Transaction */
/** @typedef {{ client_id: string, partitions: Record<string, number[]> }} Member */
/** @typedef {{ rebalances?: Record<string, number>, last_rebalance?: { at: number, words: string } | null }} Group */

const MAX_ROWS = 500;
const MOST_NAMED = 5;
/** Most transactions are open for less, and hold nobody up for long. */
const NOTABLE_MS = 1000;

/** @param {Row} row */
const openMs = (row) => row.open_transaction?.open_ms ?? 0;

/** @param {Row} row */
export const isHeldUp = (row) => openMs(row) >= NOTABLE_MS;

/** @param {number | null | undefined} milliseconds */
export const age = (milliseconds) => (milliseconds == null ? "–" : duration(milliseconds / 1000));

/** @param {number | null} value */
const figure = (value) => (value == null ? "–" : number(value));

/**
 * @param {{ partitions: Row[], left_out: number }} details
 * @param {Member[]} members
 */
export function partitionTable({ partitions, left_out: leftOut }, members) {
  if (partitions.length === 0) return empty("The group has no offset and no assignment.");
  const rows = partitions.slice(0, MAX_ROWS);
  const isShare = rows.some((row) => row.in_flight != null);
  const more = partitions.length - rows.length + leftOut;
  /** @type {Map<string, string[]>} */
  const readers = new Map(rows.map((row) => [`${row.topic}-${row.partition}`, []]));
  for (const member of members)
    for (const [topic, indexes] of Object.entries(member.partitions))
      for (const index of indexes) readers.get(`${topic}-${index}`)?.push(member.client_id);
  /** @param {Row} row */
  const reader = (row) => {
    const all = readers.get(`${row.topic}-${row.partition}`) ?? [];
    return all.length > 1 ? count(all.length, "member") : (all[0] ?? "–");
  };
  /** @param {Row} row */
  const name = (row) => [
    h("b", `${row.topic}-${row.partition} `),
    isHeldUp(row) && badge("warn", "open transaction"),
  ];
  return [
    table(
      rows,
      ["Partition", name],
      [isShare ? "Start" : "Committed", (/** @type {Row} */ it) => figure(it.committed), "number"],
      ["End", (/** @type {Row} */ it) => figure(it.end), "number"],
      ["Lag", (/** @type {Row} */ it) => figure(it.lag), "number"],
      ...(isShare ? [["In flight", (/** @type {Row} */ it) => figure(it.in_flight), "number"]] : []),
      ["Oldest unread", (/** @type {Row} */ it) => age(it.lag_ms), "number"],
      ["Consumer", reader, "text"],
    ),
    more > 0 && h("p.more", `and ${number(more)} more`),
  ];
}

/**
 * @param {Row[]} partitions
 * @param {Transaction[]} transactions
 */
export function obstructions(partitions, transactions) {
  /** @type {[string, Row[]][]} */
  const byProducer = groupBy(
    partitions.filter(isHeldUp).slice(0, MAX_ROWS),
    (/** @type {Row} */ it) => it.open_transaction?.producer_id,
  );
  byProducer.sort((a, b) => most(b[1], openMs) - most(a[1], openMs));
  return byProducer.slice(0, MOST_NAMED).map(([producer, rows]) => {
    const known = transactions.find((it) => it.producer_id === producer);
    const places = rows
      .slice(0, MOST_NAMED)
      .map((it) => `${it.topic}-${it.partition}@${it.open_transaction?.first_offset}`);
    return h(
      "p.item",
      h("b", known ? known.transactional_id : `Producer ${producer}`),
      `Open for ${age(most(rows, openMs))}${known ? `, of at most ${age(known.timeout_ms)}` : ""}. `,
      `Consumers with read_committed stop at ${places.join(", ")}.`,
    );
  });
}

/** @param {Group} group */
export function rebalances({ rebalances: counts, last_rebalance: last }) {
  if (!last) return empty("None under this coordinator.");
  const badges = Object.entries(counts ?? {}).map(([reason, times]) => [
    badge("idle", `${number(times)} ${reason.replaceAll("_", " ")}`),
    " ",
  ]);
  return [h("p.item", h("b", `Last at ${clock(last.at)}`), capital(last.words)), h("p", badges)];
}
