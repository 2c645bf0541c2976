// Tables of who causes the load.

import { h } from "../dom.js";
import { compact, most, rate } from "../format.js";
import { bar, empty, table } from "./common.js";

const HEADINGS = { clients: "Client id", users: "User", addresses: "Address", topics: "Topic" };

/** `list` names one of the report's lists, of which the busiest rows that match are shown. */
export function usageTable(report, list, { limit = 10, filter = "", isOfTopic } = {}) {
  const matches = ({ name, user }) => `${name ?? ""} ${user ?? ""}`.includes(filter);
  const rows = report[list].filter(matches).slice(0, limit);
  if (rows.length === 0 && report[list].length > 0) return empty("None of the busiest matches.");
  if (rows.length === 0) return empty(`No traffic in the last ${report.seconds} seconds.`);
  const moved = (row) => row.bytes_in + row.bytes_out;
  const top = most(rows, moved);
  const forClients = (column) => (list === "clients" ? [column] : []);
  return table(
    rows,
    [HEADINGS[list], (row) => h("b", row.name ?? "(others)"), "text"],
    ...forClients(["User", (row) => row.user ?? "(others)"]),
    ["In", (row) => rate(row.bytes_in / report.seconds), "number"],
    ["Out", (row) => rate(row.bytes_out / report.seconds), "number"],
    [
      isOfTopic || list === "topics" ? "Writes" : "Requests",
      (row) => `${compact(row.requests / report.seconds)}/s`,
      "number",
    ],
    ...forClients(["", (row) => bar(moved(row) / top, "move"), "wide"]),
  );
}
