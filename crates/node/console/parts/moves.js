// The replicas that are being moved or rebuilt, with their progress.

import { placeKey } from "../cluster.js";
import { h } from "../dom.js";
import { bytes, duration, number, rate, sum } from "../format.js";
import { bar, card } from "./common.js";

const MAX_SHOWN = 3;
const REASONS = {
  Requested: "requested",
  Repair: "rebuild",
  Drain: "drain",
  Balance: "balance",
  Spread: "rack spread",
};

export function moves({ moves, totals, places }) {
  if (totals.moving === 0) return null;
  const worst = [...moves].sort(
    (a, b) => Boolean(b.stalled) - Boolean(a.stalled) || b.remaining_bytes - a.remaining_bytes,
  );
  const [shown, rest] = [worst.slice(0, MAX_SHOWN), worst.slice(MAX_SHOWN)];
  const left = bytes(sum(rest, (move) => move.remaining_bytes));
  const size = totals.moving === moves.length ? `, with ${left} to go` : "";
  return card(
    { title: "Moves", aside: number(totals.moving), name: "moves" },
    shown.map((move) => item(move, places)),
    rest.length > 0 && h("p.more", `and ${number(totals.moving - MAX_SHOWN)} more${size}`),
  );
}

function item(move, places) {
  const { plan, done_bytes, remaining_bytes, stalled, limited_by } = move;
  const total = done_bytes + remaining_bytes;
  const name = h("b", `${plan.topic}-${plan.partition}`);
  return h(
    "div.item",
    h(
      "div.row",
      h("span", name, h("span.tag", REASONS[plan.reason])),
      h("span", route(plan, places)),
    ),
    bar(done_bytes / total, stalled ? "warn" : "move"),
    h("div.row.note", h("span", `${bytes(done_bytes)} of ${bytes(total)}`), h("span", pace(move))),
    !stalled && Boolean(limited_by) && h("div.row.note", h("span", `Limited by ${limited_by}`)),
  );
}

function route({ leaving, joining }, places) {
  const isWithinBroker = leaving[0]?.broker === joining[0]?.broker;
  const name = (place) => (isWithinBroker ? places.get(placeKey(place))?.name : place.broker);
  const [from, to] = [leaving, joining].map((list) => list.map(name).join(", ") || "–");
  return `broker ${isWithinBroker ? `${leaving[0]?.broker ?? ""}: ` : ""}${from} → ${to}`;
}

function pace({ stalled, eta_seconds, bytes_per_second, done_bytes }) {
  if (stalled) return `Stalled: ${stalled}`;
  if (eta_seconds == null) return done_bytes === 0 ? "starting" : "waiting";
  return `${rate(bytes_per_second)}, ${duration(eta_seconds)} left`;
}
