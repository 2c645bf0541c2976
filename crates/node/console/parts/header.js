// The bar at the top, and the warning under it when what is shown is no longer current.

import { h } from "../dom.js";
import { capital, clock } from "../format.js";

const TABS = {
  overview: [],
  brokers: ["broker"],
  topics: ["topic", "records"],
  groups: ["group"],
  clients: [],
  mirrors: [],
  events: [],
};

export function header({ cluster, silence, isLoggedOut }, page) {
  const tab = ([name, within]) => {
    const isCurrent = name === page || within.includes(page);
    return h("a", { href: `#/${name}`, "aria-current": isCurrent ? "page" : null }, capital(name));
  };
  const logo = h("img", { src: "console/logo.svg", alt: "" });
  const brand = h("a.brand", { href: "#/", title: cluster?.version }, logo, "Hawser");
  const nav = h("nav", Object.entries(TABS).map(tab));
  const top = h(
    "header.top",
    brand,
    h("span.cluster", cluster?.cluster),
    nav,
    controllers(cluster),
  );
  const warning = isLoggedOut ? loginPrompt() : alarm(cluster, silence);
  return [top, h("div.alarm", { role: "alert" }, warning)];
}

/** The browser asks for the password by itself, when the page is refused. */
function loginPrompt() {
  const onclick = () => location.reload();
  return ["Your login is no longer accepted. ", h("button", { onclick }, "Log in again")];
}

function controllers(cluster) {
  if (!cluster?.brokers) return null;
  const chip = (id) => {
    const [tone, role] = roleOf(id, cluster);
    return h("span.chip", { class: tone, title: `Controller ${id} is ${role}` }, id);
  };
  return h("div.controllers", h("span.label", "Controllers"), cluster.controllers.map(chip));
}

function roleOf(id, { active_controller, missing_controllers, stale_since }) {
  if (stale_since) return ["idle", "not active, or not answering"];
  if (id === active_controller) return ["good", "active"];
  return missing_controllers.includes(id) ? ["bad", "missing"] : ["idle", "on standby"];
}

function alarm(cluster, silence) {
  const shown = (time) => (time ? ` This is how things were at ${clock(time)}.` : "");
  if (silence) {
    const advice = "Every other node serves the console too.";
    return `This node does not answer (${silence}). ${advice}${shown(cluster?.now)}`;
  }
  if (!cluster?.stale_since) return null;
  return `No controller answers, so nothing can fail over.${shown(cluster.stale_since)}`;
}
