// The under-replicated partitions, the worst first. Those in the same condition share a line.

import { h } from "../dom.js";
import { capital, groupBy, number, shortenPaths } from "../format.js";
import { badge, card } from "./common.js";

const MAX_SHOWN = 3;

export function underReplicated({ under_replicated, totals }) {
  if (totals.under_replicated === 0) return null;
  const condition = (it) => [it.in_sync, it.replicas, it.leader == null, it.waiting_for].join();
  const shown = groupBy(under_replicated, condition)
    .slice(0, MAX_SHOWN)
    .map(([, alike]) => alike);
  const rest = totals.under_replicated - shown.flat().length;
  const aside = number(totals.under_replicated);
  return card(
    { title: "Under-replicated partitions", aside, name: "under-replicated" },
    shown.map((alike) => item(alike, under_replicated.length < totals.under_replicated)),
    rest > 0 && h("p.more", `and ${number(rest)} more, none worse off`),
  );
}

function item(alike, isListCut) {
  const [{ topic, partition, leader, in_sync, replicas, writable, waiting_for }] = alike;
  const others =
    alike.length > 1 &&
    h("span.note", ` and ${isListCut ? "at least " : ""}${alike.length - 1} more`);
  const names = alike.map((it) => `${it.topic}-${it.partition}`).join(", ");
  const pips = Array.from({ length: replicas }, (_, index) => h(index < in_sync ? "i.on" : "i"));
  const trouble = leader == null ? "offline" : !writable && "under min ISR";
  return h(
    "div.item",
    h(
      "div.row",
      h("span", { title: names }, h("b", `${topic}-${partition}`), others),
      h("span.pips", trouble ? badge("bad", trouble) : `${in_sync} of ${replicas} in sync`, pips),
    ),
    waiting_for.map((words) => h("div.note", { title: words }, sentence(shortenPaths(words)))),
  );
}

/** The controller names either a thing that is awaited, or what is wrong. */
function sentence(words) {
  return /^(an?|the) |^broker \d+ to /.test(words) ? `Awaits ${words}` : capital(words);
}
