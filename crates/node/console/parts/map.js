// Every broker and disk. A small cluster gets a card for each broker; a large one gets a tile,
// with a cell for each disk, so that 1,800 disks fit on one screen.

import { h } from "../dom.js";
import { bytes, compact, count, groupBy, latency, most, naturally } from "../format.js";
import { badge, bar, card } from "./common.js";

const MAX_SMALL_BROKERS = 12;
const MAX_SMALL_DISKS = 48;
/** With no more disks than this, each disk gets a second line. */
const MAX_SPACIOUS_DISKS = 12;
const SHADINGS = {
  data: { label: "Data", value: (disk) => disk.log_bytes, format: bytes },
  space: { label: "Space used", value: (disk) => disk.used, format: percent, top: 1 },
  fsync: { label: "Fsync time", value: (disk) => disk.fsync_micros, format: latency },
};

export const isSmall = ({ brokers, disks }) =>
  brokers.length <= MAX_SMALL_BROKERS && disks.length <= MAX_SMALL_DISKS;

export function map(state) {
  const { cluster } = state;
  const shading = SHADINGS[state.shading];
  const top = shading.top ?? most(cluster.disks, shading.value);
  const scale = { ...shading, top, share: (disk) => (top ? shading.value(disk) / top : 0) };
  const draw = isSmall(cluster) ? brokerCard : brokerTile;
  const rack = ([name, brokers]) =>
    h(
      "div.rack",
      name && h("h3", name),
      h(
        "div.brokers",
        brokers.map((it) => draw(it, scale)),
      ),
    );
  const racks = groupBy(cluster.brokers, (broker) => broker.rack ?? "");
  racks.sort(([a], [b]) => naturally(a, b));

  const choice = ([name, { label }]) => {
    const onclick = () => state.change({ shading: name });
    return h("button", { onclick, "aria-pressed": String(name === state.shading) }, label);
  };
  const aside = h("div.choices", Object.entries(SHADINGS).map(choice));
  const room = cluster.disks.length <= MAX_SPACIOUS_DISKS ? "roomy spacious" : "roomy";
  const layout = { class: isSmall(cluster) ? room : "dense", style: sizes(cluster, racks) };
  return card(
    { title: "Brokers and disks", aside, name: "map" },
    h("div.map", layout, racks.map(rack), h("svg.routes")),
    !isSmall(cluster) && legend(scale),
  );
}

/** Lays tiles out in a grid half as wide again as it is high, with no row shared by two racks. */
function sizes({ brokers, disks }, racks) {
  const across = Math.max(8, Math.sqrt(1.5 * brokers.length));
  const largest = most(racks, ([, members]) => members.length);
  const tiles = Math.ceil(largest / Math.max(1, Math.round(largest / across)));
  const cells = Math.ceil(Math.sqrt(most(brokers, (broker) => broker.disks.length))) || 1;
  const height = Math.max(3, Math.min(20, Math.floor(Math.sqrt(130_000 / disks.length))));
  const sideBySide = Math.max(1, Math.floor(across / (tiles + 1)));
  return `--racks:${sideBySide};--tiles:${tiles};--cells:${cells};--cell:${height}px`;
}

function brokerCard(broker, scale) {
  const { id, tone, words, draining, leaders, stats } = broker;
  const traffic = stats?.latest ? `${compact(stats.latest.records_in)} records/s` : "";
  const row = (disk) =>
    h(
      "div.disk",
      { class: disk.tone, title: describe(disk) },
      h("span.name", disk.name),
      h("span.gauge", { "data-place": disk.key }, bar(scale.share(disk), disk.tone)),
      h("span.figure", disk.tone === "good" ? scale.format(scale.value(disk)) : disk.words),
      h("span.facts", `${count(disk.replicas, "replica")}${fsyncTime(disk)}`),
    );
  const state = badge(tone, draining && tone === "good" ? "draining" : words);
  return h(
    "a.broker",
    { href: `#/broker/${id}`, class: tone, "data-broker": id },
    h("header", h("b", `Broker ${id}`), state),
    broker.disks.map(row),
    h("footer", h("span", `leads ${leaders} of ${broker.replicas}`), h("span", traffic)),
  );
}

function brokerTile({ id, tone, words, draining, leaders, disks }, scale) {
  const cell = (disk) => {
    const style = `--share:${Math.sqrt(scale.share(disk)).toFixed(2)}`;
    const title = `Broker ${id}, ${describe(disk)}`;
    return h("i.cell", { class: disk.tone, style, title, "data-place": disk.key });
  };
  const title = `Broker ${id} is ${draining ? "draining" : words}, and leads ${leaders}`;
  const kind = draining && tone === "good" ? "draining" : tone;
  const attributes = { href: `#/broker/${id}`, class: kind, title, "data-broker": id };
  return h("a.tile", attributes, h("b", id), h("span.cells", disks.map(cell)));
}

function legend({ top, format }) {
  const key = (tone, words) => h("span", h("i.cell", { class: tone }), words);
  return h(
    "footer.legend",
    h("span", "0", h("i.ramp"), format(top)),
    key("warn", "stalled or full"),
    key("bad", "failed"),
    key("idle", "broker down"),
    h("span", h("i.dashes"), "moving"),
  );
}

function describe(disk) {
  const { name, words, draining, replicas, log_bytes, used } = disk;
  const facts = [count(replicas, "replica"), bytes(log_bytes), `${percent(used)} used`];
  return `${name}: ${words}${draining ? ", draining" : ""}\n${facts.join(", ")}${fsyncTime(disk)}`;
}

function fsyncTime({ fsync_micros }) {
  return fsync_micros ? `, fsyncs in ${latency(fsync_micros)}` : "";
}

function percent(share) {
  return `${Math.round(100 * share)}%`;
}
