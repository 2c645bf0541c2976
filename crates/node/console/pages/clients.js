// Who causes the load, the busiest first.

import { h } from "../dom.js";
import { busiestCards } from "../parts/busiest.js";
import { answered, card, filterBox } from "../parts/common.js";
import { usageTable } from "../parts/usage.js";

export const needs = () => ["usage"];

export function view(state) {
  return answered(state, "usage", (report) => {
    const list = (name, title) => card({ title, name }, usageTable(report, name));
    const aside = filterBox(state, "Find a client or user");
    return [
      h("div.charts", list("users", "Users"), list("addresses", "Addresses"), list("topics", "Topics")),
      busiestCards(report.busiest),
      card(
        { title: "Busiest clients", aside, name: "clients" },
        usageTable(report, "clients", { limit: 100, filter: state.filter }),
        report.silent.length > 0 &&
          h("p.more", `Some traffic is missing: no answer from broker ${report.silent.join(", ")}.`),
        h("p.more", "To limit one: hawser quota set --for-client ID producer_byte_rate=BYTES"),
      ),
    ];
  });
}
