// Takeovers and faults, found by comparing each status with what was known before.

import { byId, count, html, named, number, show } from "./dom.js";
import { cellsOf, groupBy, idsOf } from "./pod.js";

const MOST_EVENTS = 300;

function faultsBetween(before, pod) {
  const halves = [
    ["process_up", "process", "processes"],
    ["memory_up", "memory", "memories"],
  ];
  return halves.flatMap(([key, one, many]) =>
    [true, false].flatMap((up) => {
      const changed = pod.servers.filter((s) => s[key] === up && before.servers[s.id][key] !== up);
      if (changed.length === 0) return [];
      return {
        tone: up ? "good" : "bad",
        title: `${count(changed.length, one, many)} ${up ? "back" : "down"}`,
        detail: `on ${named(idsOf(changed), "server", "servers", 4)}`,
      };
    }),
  );
}

export class Timeline {
  // Newest first.
  events = [];
  #before;
  // By group: its last status that had a leader.
  #led = new Map();

  update(pod) {
    const faults = this.#before ? faultsBetween(this.#before, pod) : [];
    const found = [...this.#takeovers(pod), ...faults];
    this.#before = pod;
    if (found.length === 0) return;
    const stamped = found.map((event) => ({ ...event, at: pod.seenAt, epoch: pod.epoch }));
    this.events = [...stamped, ...this.events].slice(0, MOST_EVENTS);
    show(byId("timeline"), ...this.events.map(lineOf));
  }

  #takeovers(pod) {
    const taken = [];
    for (const group of pod.groups.filter(({ state }) => state !== "refusing")) {
      const old = this.#led.get(group.id);
      if (old && BigInt(group.ballot) <= BigInt(old.ballot)) continue;
      if (old) taken.push({ ...group, former: old.leader });
      this.#led.set(group.id, group);
    }
    const rescued = (group) => pod.servers[group.leader].cell !== group.cell;
    const batches = groupBy(taken, (group) => `${group.leader} ${rescued(group)}`);
    return [...batches.values()].map((groups) => {
      const [first] = groups;
      const formers = [...new Set(groups.map((group) => group.former))].sort((a, b) => a - b);
      return {
        tone: rescued(first) ? "rescues" : "leads",
        title: `Server ${first.leader} ${rescued(first) ? "rescued" : "took over"}`,
        detail:
          `${count(groups.length, "group")} of ${named(cellsOf(groups), "cell")} ` +
          `from ${named(formers, "server")}`,
      };
    });
  }
}

function lineOf({ tone, title, detail, at, epoch }) {
  const time = new Date(at).toLocaleTimeString("en-GB");
  return html("li", { class: tone },
              html("time", { title: `Seen in epoch ${number(epoch)}` }, time),
              html("b", {}, title), ` ${detail}`);
}
