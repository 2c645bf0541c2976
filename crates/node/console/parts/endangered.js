// The partitions that are short of copies, the worst first. Those in the same plight share a line.

import { h } from "../dom.js";
import { capital, groupBy, number, shortenPaths } from "../format.js";
import { badge, card } from "./common.js";

const MOST_SHOWN = 3;

export function endangered({ endangered, totals }) {
  if (totals.endangered === 0) return null;
  const plight = (it) => [it.in_sync, it.copies, it.leader == null, it.waiting_for].join();
  const shown = groupBy(endangered, plight)
    .slice(0, MOST_SHOWN)
    .map(([, alike]) => alike);
  const rest = totals.endangered - shown.flat().length;
  return card(
    { title: "Endangered partitions", aside: number(totals.endangered), name: "endangered" },
    shown.map((alike) => item(alike, endangered.length < totals.endangered)),
    rest > 0 && h("p.more", `and ${number(rest)} more, none worse off`),
  );
}

function item(alike, isListCut) {
  const [{ topic, partition, leader, in_sync, copies, writable, waiting_for }] = alike;
  const others =
    alike.length > 1 &&
    h("span.note", ` and ${isListCut ? "at least " : ""}${alike.length - 1} more`);
  const names = alike.map((it) => `${it.topic}-${it.partition}`).join(", ");
  const pips = Array.from({ length: copies }, (_, index) => h(index < in_sync ? "i.on" : "i"));
  const trouble = leader == null ? "no leader" : !writable && "no writes";
  return h(
    "div.item",
    h(
      "div.row",
      h("span", { title: names }, h("b", `${topic}-${partition}`), others),
      h("span.pips", trouble ? badge("bad", trouble) : `${in_sync} of ${copies} in sync`, pips),
    ),
    waiting_for.map((words) => h("div.note", { title: words }, sentence(shortenPaths(words)))),
  );
}

/** The controller names either a thing that is awaited, or what is wrong. */
function sentence(words) {
  return /^(an?|the) |^broker \d+ to /.test(words) ? `Awaits ${words}` : capital(words);
}
