// What a status says, in the terms that the page shows.

export const MAX_ACCESSORS = 8;

export function groupBy(items, keyOf) {
  const groups = new Map();
  for (const item of items) {
    const key = keyOf(item);
    if (!groups.has(key)) groups.set(key, []);
    groups.get(key).push(item);
  }
  return groups;
}

export const idsOf = (items) => items.map((item) => item.id);
export const distinct = (ids) => [...new Set(ids)].sort((a, b) => a - b);
const sumOf = (items, key) => items.reduce((sum, item) => sum + (item[key] ?? 0), 0);
export const cellsOf = (groups) => distinct(groups.map((group) => group.cell));

function stateOf(group, replicas) {
  if (!group.settling) return "refusing";
  return group.trouble || group.whole_memories < replicas ? "degraded" : "well";
}

// What is wrong with a storage daemon, if anything.
const DAEMON_FAULTS = { DAEMON_AWAITED: "awaited", DAEMON_LATE: "late", DAEMON_LEFT: "left" };

function verdictOf(verdict, status) {
  const ms = (unixNs) => Number(unixNs) / 1e6;
  const time = ms(verdict.unix_ns);
  const lastSign = ms(verdict.last_sign_unix_ns);
  return {
    ...verdict,
    reason: lastSign ? verdict.reason.toLowerCase().replace("_", " ") : "never seen",
    ageMs: ms(status.memories_time_unix_ns) - time,
    time,
    lastSign,
    ended: ms(verdict.ended_unix_ns),
  };
}

export function interpret(status) {
  const servers = status.servers
    .filter((server) => server.standing !== "STANDING_REMOVED")
    .map((server) => ({
      primaries: 0,
      ...server,
      hasDaemon: (server.daemon ?? "DAEMON_UNKNOWN") !== "DAEMON_UNKNOWN",
      daemonFault: DAEMON_FAULTS[server.daemon],
      isDrained: server.standing === "STANDING_DRAINED",
      leads: [],
      rescues: [],
    }));
  const groups = status.groups.map((group) => ({
    ...group,
    state: stateOf(group, status.replicas),
    // A recovery writes epochs off before their ticks, and those are not settled.
    epoch: group.sealed ? Number(group.settled_epoch) : 0,
    failedOver: Number(group.shards_failed_over ?? 0),
    settleMs: Number(group.settle_us) / 1000,
  }));
  const serverById = new Map(servers.map((server) => [server.id, server]));
  for (const group of groups) {
    const leader = serverById.get(group.leader);
    if (leader) (leader.cell === group.cell ? leader.leads : leader.rescues).push(group);
  }

  const settling = groups.filter((group) => group.state !== "refusing");
  const times = settling.map((group) => group.settleMs).sort((a, b) => a - b);
  const shards = sumOf(groups, "shards");
  const withoutPrimary = sumOf(groups, "shards_without_primary");
  const awaited = servers.filter((server) => server.awaited_in_restart);
  return {
    id: status.pod_id,
    answeredBy: status.answered_by,
    shards,
    announced: status.shards,
    epochMs: status.epoch_ms,
    // The browser's clock, since that of the answering server changes with the server.
    seenAt: Date.now(),
    servers,
    server: (id) => serverById.get(id),
    groups,
    verdicts: (status.verdicts ?? []).map((verdict) => verdictOf(verdict, status)),
    epoch: Math.max(0, ...groups.map((group) => group.epoch)),
    withoutPrimary,
    unanswered: Math.max(0, shards - withoutPrimary - sumOf(status.servers, "primaries")),
    isRestarting: Number(status.restart_left_ms) > 0,
    awaitingRestart: sumOf(awaited, "primaries"),
    drained: servers.filter((server) => server.isDrained).length,
    refusing: groups.length - settling.length,
    degraded: settling.filter((group) => group.state === "degraded").length,
    processesDown: servers.filter((server) => !server.process_up).length,
    memoriesDown: servers.filter((server) => !server.memory_up).length,
    memoriesHanging: servers.filter((server) => server.memory_up && server.memory_hangs).length,
    daemons: servers.filter((server) => server.hasDaemon).length,
    daemonsDown: servers.filter((server) => server.daemonFault).length,
    slowestMs: times.at(-1),
    medianMs: times[times.length >> 1],
  };
}
