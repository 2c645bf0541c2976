// All that the controllers remember of what has happened.

import { card, filterBox } from "../parts/common.js";
import { events } from "../parts/events.js";

export function view(state) {
  const { timeline, now } = state.cluster;
  const matches = ({ title, detail }) =>
    `${title} ${detail}`.toLowerCase().includes(state.filter.toLowerCase());
  const aside = filterBox(state, "Find an event");
  return card({ title: "Timeline", aside, name: "history" }, events(timeline.filter(matches), now));
}
