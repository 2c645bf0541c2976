// The controllers' event log, in full.

import { card, filterBox } from "../parts/common.js";
import { eventList } from "../parts/event-list.js";

export function view(state) {
  const { events, now } = state.cluster;
  const matches = ({ title, detail }) =>
    `${title} ${detail}`.toLowerCase().includes(state.filter.toLowerCase());
  const aside = filterBox(state, "Find an event");
  const list = eventList(events.filter(matches), now);
  return card({ title: "Event log", aside, name: "history" }, list);
}
