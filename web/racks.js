// Every server in its rack. Choosing one tells all about it, and dims those it has no tie to.

import { byId, count, html, named, show } from "./dom.js";
import { MAX_ACCESSORS, cellsOf, groupBy, idsOf } from "./pod.js";

const MOST_SERVERS_WITH_WORDS = 96;
const MOST_COLUMNS = 56;

function processOf(server) {
  if (!server.process_up) return ["down", server.awaited_in_restart ? "restarting" : "process down"];
  const rescued = cellsOf(server.rescues);
  if (rescued.length === 1) return ["rescues", `rescues cell ${rescued[0]}`];
  if (rescued.length > 1) return ["rescues", `rescues ${rescued.length} cells`];
  if (server.leads.length > 0) return ["leads", `leads cell ${server.cell}`];
  return ["up", `cell ${server.cell}`];
}

function memoryOf(server) {
  if (!server.memory_up) return ["down", "memory down"];
  if (server.memory_hangs) return ["down", "memory hangs"];
  const places = `${server.remote_accessors.length}/${MAX_ACCESSORS}`;
  return [server.disk_failing ? "failing" : "up", places];
}

function primariesOf(server) {
  if (server.daemonFault) return ["down", `daemon ${server.daemonFault}`];
  const shards = count(server.primaries, "shard");
  if (server.isDrained) return ["held", server.primaries ? `drained, ${shards}` : "drained"];
  return ["held", shards];
}

function describe(server) {
  const { leads, rescues } = server;
  const process = [
    server.process_up ? "is up" : "is down",
    leads.length > 0 && `leads ${named(idsOf(leads), "group")}`,
    rescues.length > 0 && `rescues ${named(cellsOf(rescues), "cell")}`,
  ];
  const accessors = server.remote_accessors.toSorted((a, b) => a - b);
  const whose = named(accessors, "server", "servers", MAX_ACCESSORS);
  const memory = [
    server.memory_up ? `has ${accessors.length} of ${MAX_ACCESSORS} accessors` : "is down",
    accessors.length > 0 && whose,
    server.memory_up && server.memory_hangs && "and hangs",
    server.disk_failing && "and its disk is failing",
  ];
  const list = (parts) => parts.filter(Boolean).join(", ");
  return (
    `Server ${server.id}, in rack ${server.rack} and cell ${server.cell}, ` +
    `is ${server.isDrained ? "drained, and " : ""}the primary of ` +
    `${count(server.primaries, "shard")}. ` +
    `Its process ${list(process)}. Its memory ${list(memory)}.` +
    (server.hasDaemon ? ` Its storage daemon: ${server.daemonFault ?? "on time"}.` : "")
  );
}

function overview(pod) {
  const rescuers = pod.servers.filter((server) => server.rescues.length > 0);
  const rescues = rescuers
    .slice(0, 8)
    .map((server) => `Server ${server.id} rescues ${named(cellsOf(server.rescues), "cell")}. `);
  const more = rescuers.length - rescues.length;
  const rest = more > 0 ? `${count(more, "other rescuer")} too. ` : "";
  return `${rescues.join("")}${rest}Choose a server to see its groups and accessors.`;
}

function paint(element, kind, [state, text]) {
  if (element.className !== `${kind} ${state}`) element.className = `${kind} ${state}`;
  if (element.textContent !== text) element.textContent = text;
}

const placesOf = (pod) => pod.servers.map(({ id, rack }) => `${id}:${rack}`).join();

export class Racks {
  #tiles = [];
  #pod;
  #chosen = null;
  #pointedAt = null;

  update(pod) {
    if (!this.#pod || placesOf(pod) !== placesOf(this.#pod)) this.#build(pod);
    this.#pod = pod;
    const chosen = pod.server(this.#chosen);
    const most = Math.max(1, ...pod.servers.map((server) => server.primaries));
    const cells = chosen && [chosen.cell, ...cellsOf(chosen.rescues)];
    for (const server of pod.servers) {
      const tile = this.#tiles[server.id];
      const [, process, memory, primaries] = tile.children;
      paint(primaries, "primaries", primariesOf(server));
      primaries.style.setProperty("--share", server.primaries / most);
      paint(process, "process", processOf(server));
      paint(memory, "memory", memoryOf(server));
      memory.style.setProperty("--accessors", server.remote_accessors.length);
      const related =
        !chosen || cells.includes(server.cell) || chosen.remote_accessors.includes(server.id);
      tile.classList.toggle("chosen", server === chosen);
      tile.classList.toggle("unrelated", !related);
    }
    this.#showCaption();
  }

  #showCaption() {
    const server = this.#pod.server(this.#pointedAt ?? this.#chosen);
    show(byId("server"), server ? describe(server) : overview(this.#pod));
  }

  #build(pod) {
    const racks = [...groupBy(pod.servers, (server) => server.rack)].sort(([a], [b]) => a - b);
    const fullest = Math.max(...racks.map(([, servers]) => servers.length));
    const root = byId("racks");
    root.replaceChildren();
    root.classList.toggle("dense", pod.servers.length > MOST_SERVERS_WITH_WORDS);
    root.style.setProperty("--columns", Math.ceil(fullest / Math.ceil(fullest / MOST_COLUMNS)));
    for (const [rack, servers] of racks) {
      const tiles = servers.map(({ id }) => (this.#tiles[id] = this.#tile(id)));
      root.append(html("div", { class: "rack" }, html("h3", {}, `Rack ${rack}`), ...tiles));
    }
  }

  #tile(id) {
    const tile = html(
      "button",
      { id: `server-${id}`, class: "server" },
      html("b", {}, id),
      html("span"),
      html("span"),
      html("span"),
    );
    const pointAt = (server) => () => {
      this.#pointedAt = server;
      this.#showCaption();
    };
    tile.onpointerenter = pointAt(id);
    tile.onpointerleave = pointAt(null);
    tile.onclick = () => {
      this.#chosen = this.#chosen === id ? null : id;
      this.update(this.#pod);
    };
    return tile;
  }
}
