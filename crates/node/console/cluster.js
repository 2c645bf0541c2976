// Joins the controller's overview and the brokers' stats into one object, and rates its health.

import { count, folder, naturally, sum } from "./format.js";

const DISK_STATES = {
  Online: { tone: "good", words: "online" },
  Stalled: { tone: "warn", words: "stalled" },
  Starved: { tone: "warn", words: "waiting for file descriptors or memory" },
  Full: { tone: "warn", words: "full" },
  Absent: { tone: "idle", words: "opening" },
  Failed: { tone: "bad", words: "failed" },
  Replaced: { tone: "idle", words: "replaced" },
};
const DISK_OF_FENCED_BROKER = { tone: "idle", words: "offline" };
const BROKER_STATES = {
  Live: { tone: "good", words: "live" },
  Stopping: { tone: "warn", words: "stopping" },
  Fenced: { tone: "bad", words: "down" },
};
const NO_CONTROLLER = {
  tone: "bad",
  title: "No active controller",
  words: "Only the charts are live",
};
/** The controllers are reported as down only after this long, to allow for an election. */
const ELECTION_MS = 2500;

export const placeKey = ({ broker, disk }) => `${broker}/${disk}`;

/** The result has no `brokers` if no controller has ever answered. */
export function digest({ overview, brokers: brokerStats, ...report }) {
  if (!overview) return report;
  const { status, topics, event_log: events } = overview;
  const brokers = status.brokers.map((broker) => digestBroker(broker, brokerStats[broker.id]));
  const disks = brokers.flatMap((broker) => broker.disks);
  const places = new Map(disks.map((disk) => [disk.key, disk]));
  const stale_since = report.now - report.stale_since > ELECTION_MS ? report.stale_since : null;
  const cluster = { ...status, ...report, brokers, disks, places, topics, events, stale_since };
  return { ...cluster, verdict: stale_since ? NO_CONTROLLER : judge(cluster) };
}

function digestBroker(broker, stats) {
  const fsyncs = new Map(stats?.disks.map((disk) => [disk.disk, disk.fsync_micros]));
  const digestDisk = (disk) => ({
    ...disk,
    ...(broker.state === "Fenced" ? DISK_OF_FENCED_BROKER : DISK_STATES[disk.state]),
    ...(isSlow(broker, disk) && { tone: "warn", words: describeSlowness(disk.slow) }),
    key: placeKey({ broker: broker.id, disk: disk.id }),
    name: folder(disk.path),
    used: disk.total_bytes ? 1 - disk.free_bytes / disk.total_bytes : 0,
    fsync_micros: fsyncs.get(disk.id) || null,
  });
  const disks = broker.disks.filter((disk) => disk.state !== "Replaced" || disk.replicas > 0);
  disks.sort((a, b) => naturally(a.path, b.path));
  return { ...broker, ...BROKER_STATES[broker.state], stats, disks: disks.map(digestDisk) };
}

/**
 * Whether slowness is the worst that can be said of a disk.
 * @param {{state: string}} broker
 * @param {{state: string, slow: ?object}} disk
 * @returns {boolean}
 */
function isSlow(broker, disk) {
  return Boolean(disk.slow) && disk.state === "Online" && broker.state !== "Fenced";
}

/**
 * @param {{wait_ms: number, peers_wait_ms: number, returns_in_seconds: ?number}} slowness
 * @returns {string}
 */
function describeSlowness({ wait_ms, peers_wait_ms, returns_in_seconds }) {
  if (returns_in_seconds !== null) return `slow until lately (returns in ${returns_in_seconds} s)`;
  return wait_ms ? `slow (writes take ${wait_ms} ms, and ${peers_wait_ms} ms on its peers)` : "slow";
}

/** Rates the cluster's health by the same rules as `hawser status`. */
function judge(cluster) {
  const { totals, brokers, disks, missing_controllers, full_controllers, transactions } = cluster;
  const tally = (items, state) => sum(items, (item) => item.state === state);
  const troubles = [
    [totals.offline, "partition", "offline"],
    [totals.under_min_isr, "partition", "under min ISR"],
    [tally(brokers, "Fenced"), "broker", "down"],
    [tally(brokers, "Stopping"), "broker", "stopping"],
    [missing_controllers.length, "controller", "missing"],
    [full_controllers.length, "controller", "short of disk space"],
    [cluster.blocked_links.length, "link", "blocked"],
    [cluster.brokers_without_keys.length, "broker", "without token keys"],
    [cluster.dead_letter_obstacles.length, "share group", "with dead letters that cannot be written"],
    ...["Failed", "Stalled", "Starved", "Full", "Absent"].map((state) => [
      tally(disks, state),
      "disk",
      DISK_STATES[state].words,
    ]),
    ...brokers.map((broker) => {
      const slow = broker.disks.filter((disk) => isSlow(broker, disk));
      return [slow.length, "disk", `of broker ${broker.id} ${slow[0]?.words}`];
    }),
    [totals.under_replicated, "partition", "under-replicated"],
    [transactions.in_doubt, "transaction", "in doubt"],
    [transactions.searching.length, "broker", "searching for transactions in doubt"],
    [totals.poorly_spread, "partition", "in too few racks"],
    [cluster.troubled_mirrors.length, "mirror", "in trouble"],
  ];
  const found = troubles.filter(([number]) => number > 0);
  const words = found.map(([number, noun, what]) => `${count(number, noun)} ${what}`).join(", ");
  if (totals.offline + totals.under_min_isr > 0) {
    return { tone: "bad", title: "Partly unavailable", words };
  }
  if (cluster.metadata_wait) {
    return { tone: "warn", title: "Degraded", words: cluster.metadata_wait.text };
  }
  if (found.length > 0) return { tone: "warn", title: "Degraded, taking all writes", words };
  if (cluster.is_provisional) {
    return { tone: "good", title: "Healthy so far", words: "Gaps are still being checked" };
  }
  const alone = totals.unprotected
    ? `; ${count(totals.unprotected, "partition")} with replication factor 1`
    : "";
  return { tone: "good", title: "Healthy", words: `Every replica is in sync${alone}` };
}
