// Text from the pod only ever enters the page as text nodes, never as markup.

export const byId = (id) => document.getElementById(id);

function build(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const html = (tag, attributes = {}, ...children) =>
  build(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  build(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// Leaves alone the children that have not changed, so that their text can be selected and their
// links clicked.
export function show(parent, ...children) {
  children.forEach((child, i) => {
    const fresh = child instanceof Node ? child : new Text(child);
    const old = parent.childNodes[i];
    if (!old) parent.append(fresh);
    else if (!old.isEqualNode(fresh)) old.replaceWith(fresh);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

const DAY_MS = 86_400_000;

export function timeOf(unixMs) {
  const date = new Date(unixMs);
  const isOld = Date.now() - unixMs > DAY_MS;
  const text = isOld ? date.toLocaleDateString("en-GB") : date.toLocaleTimeString("en-GB");
  return html("time", { title: date.toISOString() }, text);
}

export const number = (value) => value.toLocaleString("en");

export const count = (n, one, many = `${one}s`) => `${number(n)} ${n === 1 ? one : many}`;

// Such as "servers 0–7, 9 and 12 other servers". The ids are in order.
export function named(ids, one, many = `${one}s`, mostRuns = 6) {
  const runs = [];
  for (const id of ids) {
    if (runs.at(-1)?.at(-1) === id - 1) runs.at(-1).push(id);
    else runs.push([id]);
  }
  const shown = runs
    .slice(0, mostRuns)
    .map((run) => (run.length > 2 ? `${run[0]}–${run.at(-1)}` : run.join(", ")));
  const more = runs.slice(mostRuns).flat().length;
  return `${ids.length === 1 ? one : many} ${shown.join(", ")}${more ? ` and ${count(more, `other ${one}`, `other ${many}`)}` : ""}`;
}
