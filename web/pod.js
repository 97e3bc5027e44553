// The server's overview of the pod (src/server/diagnosis/overview.cc), indexed for drawing.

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
export const cellsOf = (groups) => distinct(groups.map((group) => group.cell));

export function indexed(overview) {
  const all = overview.servers.map((server) => ({ ...server, leads: [], rescues: [] }));
  for (const group of overview.groups) {
    const leader = all[group.leader];
    if (leader) (leader.cell === group.cell ? leader.leads : leader.rescues).push(group);
  }
  return {
    ...overview,
    // The browser's clock, since that of the answering server changes with the server.
    seenAt: Date.now(),
    // By id, with those that were removed.
    all,
    servers: all.filter((server) => server.standing !== "removed"),
  };
}
