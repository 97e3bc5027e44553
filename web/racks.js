// Every server in its rack. Choosing one tells all about it, and dims those it has no tie to.

import { byId, count, html, named, show } from "./dom.js";
import { MAX_ACCESSORS, cellsOf, groupBy, idsOf } from "./pod.js";

const MOST_SERVERS_WITH_WORDS = 96;
const MOST_COLUMNS = 56;
const MEMORY_PHRASES = { up: "", hangs: "hangs", "disk failing": "has a failing disk" };

function processOf(server) {
  if (server.process === "not started") return ["absent", "not started"];
  if (server.process === "restarting") return ["down", "restarting"];
  if (server.process !== "up") return ["down", `process ${server.process}`];
  const rescued = cellsOf(server.rescues);
  if (rescued.length === 1) return ["rescues", `rescues cell ${rescued[0]}`];
  if (rescued.length > 1) return ["rescues", `rescues ${rescued.length} cells`];
  if (server.leads.length > 0) return ["leads", `leads cell ${server.cell}`];
  return ["up", `cell ${server.cell}`];
}

function memoryOf({ memory, accessors }) {
  if (memory === "not started") return ["absent", memory];
  if (memory === "disk failing") return ["failing", memory];
  if (memory !== "up") return ["down", `memory ${memory}`];
  return ["up", `${accessors.length}/${MAX_ACCESSORS}`];
}

function primariesOf({ standing, primaries, daemon, isDaemonDown }) {
  if (isDaemonDown) return ["down", `daemon ${daemon}`];
  const shards = count(primaries, "shard");
  if (standing === "serving") return ["held", shards];
  return ["aside", primaries ? `${standing}, ${shards}` : standing];
}

function describe(server) {
  const { leads, rescues, standing, missingFromSets } = server;
  const process = [
    `is ${server.process}`,
    leads.length > 0 && `leads ${named(idsOf(leads), "group")}`,
    rescues.length > 0 && `rescues ${named(cellsOf(rescues), "cell")}`,
  ];
  const accessors = server.accessors.toSorted((a, b) => a - b);
  const memory = [
    MEMORY_PHRASES[server.memory] ?? `is ${server.memory}`,
    accessors.length > 0 && `has ${accessors.length} of ${MAX_ACCESSORS} accessors`,
    accessors.length > 0 && named(accessors, "server", "servers", MAX_ACCESSORS),
  ];
  const list = (parts) => parts.filter(Boolean).join(", ");
  return (
    `Server ${server.id}, in rack ${server.rack} and cell ${server.cell}, ` +
    `is ${standing === "serving" ? "" : `${standing}, and `}the primary of ` +
    `${count(server.primaries, "shard")}. ` +
    `Its process ${list(process)}. Its memory ${list(memory)}.` +
    (server.daemon === "-" ? "" : ` Its storage daemon: ${server.daemon}.`) +
    (missingFromSets ? ` It is missing from ${count(missingFromSets, "short set")}.` : "")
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
    const chosen = pod.servers.find(({ id }) => id === this.#chosen);
    const most = Math.max(1, ...pod.servers.map((server) => server.primaries));
    const cells = chosen && [chosen.cell, ...cellsOf(chosen.rescues)];
    for (const server of pod.servers) {
      const tile = this.#tiles[server.id];
      const [, process, memory, primaries] = tile.children;
      paint(primaries, "primaries", primariesOf(server));
      primaries.style.setProperty("--share", server.primaries / most);
      paint(process, "process", processOf(server));
      paint(memory, "memory", memoryOf(server));
      memory.style.setProperty("--accessors", server.accessors.length);
      const related =
        !chosen || cells.includes(server.cell) || chosen.accessors.includes(server.id);
      tile.classList.toggle("chosen", server === chosen);
      tile.classList.toggle("unrelated", !related);
    }
    this.#showCaption();
  }

  #showCaption() {
    const server = this.#pod.servers.find(({ id }) => id === (this.#pointedAt ?? this.#chosen));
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
