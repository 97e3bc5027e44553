// The headline, the row of figures, the findings and the deaths, all in the server's words.

import { byId, html, number, show, timeOf } from "./dom.js";

export function showHeadline({ tone, text }) {
  byId("verdict").className = tone;
  show(byId("verdict"), text);
}

function figureOf({ id, name, value, rest, tone }) {
  const text = typeof value === "number" ? number(value) : (value ?? "–");
  const whole = html("span", { class: "quiet" }, rest.replace(/\d+/g, (n) => number(Number(n))));
  const dd = html("dd", {}, html("b", {}, text), " ", whole);
  return html("div", { id, class: tone }, html("dt", {}, name), dd);
}

// A list of servers that is longer than any choice among 48 would bury the rest of its sentence.
const shortened = (text) =>
  text.replace(/(\d+(-\d+)?,){24,}\d+(-\d+)?/g, (list) => {
    const runs = list.split(",");
    const lengthOf = ([first, last = first]) => last - first + 1;
    const all = runs.reduce((sum, run) => sum + lengthOf(run.split("-")), 0);
    return `${runs.slice(0, 4).join(",")},… (${number(all)} in all)`;
  });

const partsOf = (text) =>
  shortened(text)
    .split("`")
    .map((part, place) => (place % 2 ? html("code", {}, part) : part));

const findingOf = ({ tone, what, remedy }) =>
  html("li", { class: tone }, html("b", {}, ...partsOf(what)), html("p", {}, ...partsOf(remedy)));

const deathOf = ({ tone, unixMs, title, detail }) =>
  html("li", { class: tone }, timeOf(unixMs), html("b", {}, shortened(title)), ` ${detail}`);

export function showSummary(pod) {
  showHeadline(pod.headline);
  show(byId("figures"), ...pod.figures.map(figureOf));
  show(byId("troubles"), ...pod.findings.map(findingOf));
  show(byId("deaths"), ...pod.deaths.map(deathOf));
}
