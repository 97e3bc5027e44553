// How the states that the server tells have changed since the page was opened.

import { byId, count, html, named, show, timeOf } from "./dom.js";
import { cellsOf, distinct, groupBy, idsOf } from "./pod.js";

const MOST_EVENTS = 300;
const MOST_LEADERS_APART = 8;

// One event for all the servers whose `key` has come to the same state.
function changesOf(key, before, pod, eventOf) {
  const changes = pod.all
    .filter((server) => server[key] !== before.all[server.id]?.[key])
    .map((server) => ({ id: server.id, event: eventOf(server, before.all[server.id]) }))
    .filter(({ event }) => event);
  return [...groupBy(changes, ({ event }) => event.word).values()].map((same) => {
    const { tone, one, many, word } = same[0].event;
    const detail = `(${named(idsOf(same), "server", "servers", 3)})`;
    return { tone, title: `${count(same.length, one, many)} ${word}`, detail };
  });
}

function standingEvent({ standing }, old) {
  if (standing !== "serving") return { tone: "warn", one: "server", word: standing };
  const isNew = !old || old.standing === "joining";
  return { tone: "good", one: "server", word: isNew ? "added" : "back in service" };
}

// A program that starts as its server is added, or stops as that is removed, has had no fault.
const programEvent = (key, many) => (server, old) => {
  const isPlanned = ({ standing }) => standing === "joining" || standing === "removed";
  if (!old || isPlanned(old) || isPlanned(server)) return null;
  if (server[key] === "up") return { tone: "good", one: key, many, word: "back" };
  // It may have heard of its removal before the server that answers has.
  if (server.standing === "leaving" && server[key] === "down") return null;
  const word = { hangs: "hanging", "disk failing": "on a failing disk" }[server[key]];
  return { tone: "bad", one: key, many, word: word ?? server[key] };
};

function changesBetween(before, pod) {
  const tone = pod.restart === "ran out" ? "bad" : "warn";
  const restart = { tone, title: `Restart ${pod.restart}`, detail: "" };
  return [
    ...changesOf("process", before, pod, programEvent("process", "processes")),
    ...changesOf("memory", before, pod, programEvent("memory", "memories")),
    ...changesOf("standing", before, pod, standingEvent),
    ...(pod.restart === before.restart ? [] : [restart]),
  ];
}

export class Timeline {
  // Newest first.
  events = [];
  #before;
  // By group: its last state with a leader.
  #led = new Map();
  // By group: the ballot of its last state, and how many shards had failed over under that.
  #counted = new Map();

  // No server has answered, so the groups will have resumed rather than been taken over.
  noteSilence() {
    for (const group of this.#led.values()) group.hasPaused = true;
  }

  update(pod) {
    if (pod.mayBeCutOff) return;
    const changes = this.#before ? changesBetween(this.#before, pod) : [];
    const found = [...this.#failovers(pod), ...this.#takeovers(pod), ...changes];
    this.#before = pod;
    if (found.length === 0) return;
    const stamped = found.map((event) => ({ ...event, at: pod.seenAt }));
    this.events = [...stamped, ...this.events].slice(0, MOST_EVENTS);
    show(byId("timeline"), ...this.events.map(lineOf));
  }

  #failovers(pod) {
    const moves = pod.groups.flatMap(({ id, ballot, failedOver }) => {
      const old = this.#counted.get(id);
      if (old && BigInt(ballot) < BigInt(old.ballot)) return [];
      const shards = failedOver - (old?.ballot === ballot ? old.failedOver : 0);
      if (shards < 0) return [];
      this.#counted.set(id, { ballot, failedOver });
      return old && shards > 0 ? shards : [];
    });
    if (moves.length === 0) return [];
    const shards = moves.reduce((sum, more) => sum + more);
    const title = `${count(shards, "shard")} failed over`;
    return [{ tone: "warn", title, detail: `in ${count(moves.length, "group")}` }];
  }

  #takeovers(pod) {
    const taken = [];
    const resumed = [];
    for (const group of pod.groups.filter(({ isSettling }) => isSettling)) {
      const old = this.#led.get(group.id);
      if (old && BigInt(group.ballot) < BigInt(old.ballot)) continue;
      this.#led.set(group.id, { ...group });
      if (!old || group.ballot === old.ballot) continue;
      const hasResumed = old.hasPaused || old.leader === group.leader;
      (hasResumed ? resumed : taken).push({ ...group, former: old.leader });
    }
    const isHome = (group) => pod.all[group.leader]?.cell === group.cell;
    const title = `${count(resumed.length, "group")} resumed`;
    return [
      ...(resumed.length > 0 ? [{ tone: "good", title, detail: "" }] : []),
      ...eventsOf(
        taken.filter((group) => !isHome(group)),
        "rescues",
        "rescued",
      ),
      ...eventsOf(taken.filter(isHome), "leads", "took over"),
    ];
  }
}

// One for each new leader, unless that would flood the list.
function eventsOf(taken, tone, verb) {
  const byLeader = [...groupBy(taken, (group) => group.leader).values()];
  return (byLeader.length > MOST_LEADERS_APART ? [taken] : byLeader).map((groups) => {
    const leaders = distinct(groups.map((group) => group.leader));
    const formers = distinct(groups.map((group) => group.former));
    const who = leaders.length > 1 ? `${leaders.length} servers` : `Server ${leaders[0]}`;
    const from = leaders.length > 1 ? "" : ` from ${named(formers, "server")}`;
    return {
      tone,
      title: `${who} ${verb}`,
      detail: `${count(groups.length, "group")} of ${named(cellsOf(groups), "cell")}${from}`,
    };
  });
}

const lineOf = ({ tone, title, detail, at }) =>
  html("li", { class: tone }, timeOf(at), html("b", {}, title), ` ${detail}`);
