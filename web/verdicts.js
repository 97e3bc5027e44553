// Who was declared dead, by whom, when and why.

import { byId, html, named, number, show } from "./dom.js";
import { distinct } from "./pod.js";

// Verdicts that are alike, and no further apart than this, share a line.
const TOGETHER_MS = 500;
const MOST_LINES = 50;
// Enough for any choice of 48 servers.
const MOST_RUNS = 24;
const DAY_MS = 86_400_000;

function batchesOf(verdicts) {
  const batches = [];
  const open = new Map();
  for (const verdict of verdicts.toSorted((a, b) => a.time - b.time)) {
    const kind = `${verdict.reason} ${verdict.undone} ${verdict.ended > 0}`;
    if (!open.has(kind) || verdict.time - open.get(kind)[0].time > TOGETHER_MS) {
      batches.push([]);
      open.set(kind, batches.at(-1));
    }
    open.get(kind).push(verdict);
  }
  return batches;
}

function lineOf(batch) {
  const [{ time, ageMs, reason, undone, ended, lastSign }] = batch;
  const servers = named(distinct(batch.map(({ server }) => server)), "Server", "Servers", MOST_RUNS);
  const judges = named(distinct(batch.map(({ judge }) => judge)), "server", "servers", 3);
  const ms = (length) => `${number(Math.round(length))} ms`;
  const silence = ["silent", "unreachable"].includes(reason) ? ` for ${ms(time - lastSign)}` : "";
  const away = Math.max(...batch.map((verdict) => verdict.ended - verdict.lastSign));
  const end = `${undone ? "but alive" : "and started again"} after ${ms(away)}`;
  const date = new Date(time);
  return html(
    "li",
    { class: ended ? "warn" : "bad" },
    html(
      "time",
      { title: date.toISOString() },
      ageMs > DAY_MS ? date.toLocaleDateString("en-GB") : date.toLocaleTimeString("en-GB"),
    ),
    html("b", {}, `${servers}${reason.startsWith("daemon") ? ":" : ""} ${reason}${silence}`),
    ` by the verdict of ${judges}${ended ? `, ${end}` : ""}`,
  );
}

export function showVerdicts(pod) {
  show(byId("deaths"), ...batchesOf(pod.verdicts).slice(-MOST_LINES).reverse().map(lineOf));
}
