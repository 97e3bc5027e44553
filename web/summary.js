// The headline, the row of figures, and the groups that are degraded or refusing.

import { byId, count, html, named, number, show } from "./dom.js";
import { MAX_ACCESSORS, groupBy, idsOf } from "./pod.js";

export function showVerdict(tone, text) {
  byId("verdict").className = tone;
  show(byId("verdict"), text);
}

function verdictOf(pod) {
  const all = number(pod.servers.length);
  const faults = [
    pod.processesDown && `${number(pod.processesDown)} of ${all} processes down`,
    pod.memoriesDown && `${number(pod.memoriesDown)} of ${all} memories down`,
    pod.memoriesHanging && `${count(pod.memoriesHanging, "memory", "memories")} hanging`,
    pod.daemonsDown && `${number(pod.daemonsDown)} of ${all} daemons down`,
    !pod.memoriesDown && pod.degraded && `${count(pod.degraded, "group")} degraded`,
    pod.drained && `${count(pod.drained, "server")} drained`,
    pod.isRestarting && !pod.awaitingRestart && "a restart announced",
  ].filter(Boolean);
  const despite = faults.length > 0 ? `, with ${faults.join(" and ")}` : "";
  if (pod.refusing > 0) {
    const lost = pod.unanswered ? `. No leader answers for ${count(pod.unanswered, "shard")}` : "";
    return ["bad", `${count(pod.refusing, "group")} refusing${despite}${lost}`];
  }
  if (pod.withoutPrimary > 0) {
    return ["bad", `${count(pod.withoutPrimary, "shard")} without a primary${despite}`];
  }
  if (pod.awaitingRestart > 0) {
    return ["bad", `${count(pod.awaitingRestart, "shard")} waiting for a restart${despite}`];
  }
  if (pod.slowestMs > pod.epochMs) return ["bad", `Settling late${despite}`];
  return [despite ? "warn" : "good", `Every group is settling${despite}`];
}

function figure(id, name, value, rest, tone) {
  const text = typeof value === "number" ? number(value) : value;
  const dd = html("dd", {}, html("b", {}, text), " ", html("span", { class: "quiet" }, rest));
  return html("div", { id, class: tone || "" }, html("dt", {}, name), dd);
}

function figuresOf(pod) {
  const servers = pod.servers.length;
  const ofServers = `of ${number(servers)}`;
  const accessors = Math.max(...pod.servers.map((server) => server.remote_accessors.length));
  const groupsTone = pod.refusing ? "bad" : pod.degraded && "warn";
  const unanswered = pod.unanswered ? `; ${number(pod.unanswered)} unknown` : "";
  return [
    figure("epoch", "Settled epoch", pod.epoch || "–", ""),
    figure(
      "without-primary",
      "Without a primary",
      pod.withoutPrimary,
      `of ${number(pod.shards)}${unanswered}`,
      (pod.withoutPrimary || pod.unanswered) && "bad",
    ),
    figure(
      "processes",
      "Processes up",
      servers - pod.processesDown,
      ofServers,
      pod.processesDown && "bad",
    ),
    figure(
      "memories",
      "Memories up",
      servers - pod.memoriesDown,
      ofServers,
      pod.memoriesDown && "bad",
    ),
    pod.daemons > 0 &&
      figure(
        "daemons",
        "Daemons on time",
        pod.daemons - pod.daemonsDown,
        ofServers,
        pod.daemonsDown && "bad",
      ),
    figure(
      "groups",
      "Groups settling",
      pod.groups.length - pod.refusing,
      `of ${number(pod.groups.length)}`,
      groupsTone,
    ),
    figure(
      "settle",
      "Slowest settle",
      pod.slowestMs?.toFixed(1) ?? "–",
      `of ${pod.epochMs} ms`,
      pod.slowestMs > pod.epochMs && "bad",
    ),
    figure("accessors", "Most accessors", accessors, `of ${MAX_ACCESSORS}`),
  ].filter(Boolean);
}

// Groups with the same trouble share a line.
function troublesOf(pod) {
  return ["refusing", "degraded"].flatMap((state) => {
    const groups = pod.groups.filter((group) => group.state === state);
    return [...groupBy(groups, (group) => group.trouble)].map(([why, same]) =>
      html(
        "li",
        { class: state === "refusing" ? "bad" : "warn" },
        html("b", {}, `${named(idsOf(same), "Group")} ${state}`),
        `: ${why || (state === "refusing" ? "no epoch settles" : "a memory is not whole")}.`,
        same[0].needs_recovery ? " It waits for an operator: run tenure recover." : "",
        same[0].awaiting_vouch?.length ? " Run tenure doctor for the command." : "",
      ),
    );
  });
}

export function showSummary(pod) {
  showVerdict(...verdictOf(pod));
  show(byId("figures"), ...figuresOf(pod));
  show(byId("troubles"), ...troublesOf(pod));
}
