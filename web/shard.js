// One shard's homes and set, and its primaries over a window of epochs, which follows the newest or looks back.

import { byId, html, number, show } from "./dom.js";

const WINDOW_EPOCHS = 150;
const NO_SHARD = Symbol("no shard");
// A read gives the same answer for both.
const NONE = Symbol("no shard, or no primary");

function tenureOf(primary) {
  if (typeof primary === "symbol") {
    return { text: primary.description, attributes: { class: "quiet" } };
  }
  if (primary === undefined) return { text: "unavailable", attributes: { class: "quiet" } };
  if (primary < 0) return { text: "no primary", attributes: { class: "bad" } };
  // The golden ratio keeps the hues of near servers apart. Red is kept for trouble.
  return { text: `server ${primary}`, hue: 50 + 250 * ((0.66 + primary * 0.618) % 1) };
}

export class ShardHistory {
  #connection;
  #pod;
  // NaN while the field holds no shard's number.
  #shard = 0;
  // Its entry in /api/candidates, once that has come.
  #copies = null;
  // By epoch. A decision never changes, so each is fetched once.
  #primaries = new Map();
  // Null while the window follows the newest epoch.
  #pinnedEnd = null;
  // In force, in an epoch that has not settled.
  #failover = null;
  #fetching = false;

  constructor(connection) {
    this.#connection = connection;
    byId("shard").oninput = ({ target }) => {
      this.#shard = target.checkValidity() ? target.valueAsNumber : NaN;
      this.#copies = null;
      this.#primaries = new Map();
      this.#failover = null;
      this.#drawNothing("");
      this.update(this.#pod);
    };
    byId("older").onclick = () => this.#pin(Math.max(WINDOW_EPOCHS, this.#end - WINDOW_EPOCHS));
    byId("newer").onclick = () => this.#pin(this.#end + WINDOW_EPOCHS);
    byId("newest").onclick = () => this.#pin(Infinity);
  }

  async update(pod) {
    this.#pod = pod;
    const shard = this.#shard;
    if (Number.isNaN(shard)) return this.#drawNothing("Type a shard's number");
    if (shard >= pod.announced && shard / pod.groups.length >= this.#group.numbers) {
      const { id, numbers } = this.#group;
      return this.#drawNothing(numbers ? "No shard has this number" : `Group ${id} does not answer`);
    }
    if (this.#fetching) return;
    this.#fetching = true;
    // The next overview finds another server, and this is tried again.
    await Promise.allSettled([this.#fetchMissing(), this.#fetchCopies(), this.#fetchFailover()]);
    this.#fetching = false;
    if (shard === this.#shard) this.#draw();
  }

  get #group() {
    return this.#pod.groups[this.#shard % this.#pod.groups.length];
  }

  get #end() {
    return this.#pinnedEnd ?? (this.#group.epoch || this.#pod.epoch);
  }

  get #epochs() {
    const length = Math.min(WINDOW_EPOCHS, this.#end);
    return Array.from({ length }, (_, i) => this.#end - length + 1 + i);
  }

  #pin(end) {
    this.#pinnedEnd = end < this.#pod.epoch ? end : null;
    this.update(this.#pod);
  }

  async #fetchMissing() {
    const primaries = this.#primaries;
    const epochs = this.#epochs;
    for (const epoch of primaries.keys()) {
      if (epoch < epochs[0] || epoch > epochs.at(-1)) primaries.delete(epoch);
    }
    const missing = epochs.filter((epoch) => !primaries.has(epoch));
    if (missing.length === 0 || !this.#group.isSettling) return;
    const query = `shard=${this.#shard}&from=${missing[0]}&count=${missing.at(-1) - missing[0] + 1}`;
    const answers = await this.#connection.get(`/api/history?${query}`);
    answers.outcomes.forEach((outcome, i) => {
      if (outcome === "OUTCOME_DECIDED") primaries.set(missing[0] + i, answers.primaries[i]);
    });
  }

  async #fetchCopies() {
    const shard = this.#shard;
    if (!this.#group.isSettling) return;
    const [copies] = (await this.#connection.get(`/api/candidates?shard=${shard}`)).candidates;
    if (shard === this.#shard && !copies.unavailable) this.#copies = copies;
  }

  async #fetchFailover() {
    const shard = this.#shard;
    const read = async (early) => {
      const answers = await this.#connection.get(`/api/read?shard=${shard}&early=${early}`);
      const isDecided = answers.outcomes[0] === "OUTCOME_DECIDED";
      return { epoch: isDecided ? Number(answers.epochs[0]) : NaN, primary: answers.primaries[0] };
    };
    this.#failover = null;
    if (this.#pinnedEnd !== null || !this.#group.isSettling) return;
    const current = await read(1);
    // The overview may lag, so only a read that comes after can say that the epoch has not settled.
    const isEarly = current.epoch > this.#end && current.epoch > (await read(0)).epoch;
    if (isEarly && shard === this.#shard) this.#failover = current;
  }

  #drawNothing(why) {
    show(byId("tenures"));
    show(byId("shard-axis"));
    show(byId("copies"));
    show(byId("shard-now"), why);
  }

  #draw() {
    const epochs = this.#epochs;
    const runs = [];
    for (const epoch of epochs) {
      const primary = this.#primaries.get(epoch);
      if (runs.length > 0 && runs.at(-1).primary === primary) runs.at(-1).to = epoch;
      else runs.push({ primary, from: epoch, to: epoch });
    }
    const exists = !this.#copies?.vacant;
    const bars = runs.map((run, i) => barOf({ ...run, primary: this.#holderOf(run, i, runs) }));
    if (exists && this.#failover) bars.push(earlyBarOf(this.#failover));
    show(byId("tenures"), ...bars);
    show(byId("copies"), exists && this.#copies ? copiesOf(this.#copies, this.#pod) : "");
    const ends = epochs.length > 0 ? [epochs[0], epochs.at(-1)] : [];
    show(byId("shard-axis"), ...ends.map((epoch) => html("span", {}, `epoch ${number(epoch)}`)));
    const { id, memories, state } = this.#group;
    const warning = state === "ok" ? "" : ` (${state})`;
    const place = `in group ${id}${warning}, on memories ${memories.join(", ")}`;
    show(byId("shard-now"), exists ? place : "No shard has this number");
    byId("older").disabled = !(epochs[0] > 1);
    byId("newer").disabled = byId("newest").disabled = this.#pinnedEnd === null;
  }

  // Only a run in which the shard is known to have existed is shown as a lack of a primary.
  #holderOf({ primary, to }, place, runs) {
    if (!(primary < 0)) return primary;
    if (!this.#copies) return NONE;
    const isPresent = this.#pinnedEnd === null && place === runs.length - 1;
    if (this.#copies.vacant) return isPresent ? NO_SHARD : NONE;
    const born = Number(this.#copies.born);
    if (to < born) return to === born - 1 ? NO_SHARD : NONE;
    return isPresent || place > 0 || born > 0 ? primary : NONE;
  }
}

function copiesOf({ homes, servers, in_doubt: isInDoubt }, pod) {
  const withState = (id) => {
    const process = pod.all[id]?.process ?? "up";
    return process === "up" ? id : `${id} (${process})`;
  };
  const lacking = servers.length > 0 ? homes.filter((home) => !servers.includes(home)) : [];
  return (
    `Homes: ${homes.join(", ") || "none"}. ` +
    `Set: ${servers.map(withState).join(", ") || "any server"}${isInDoubt ? ", in doubt" : ""}.` +
    (lacking.length > 0 ? ` It lacks ${lacking.join(", ")}.` : "")
  );
}

function barOf({ primary, from, to }) {
  const { text, hue = 0, attributes } = tenureOf(primary);
  const epochs = to - from + 1;
  const style = `flex: ${epochs} 1 0; --hue: ${hue}`;
  const title = `Epochs ${number(from)} to ${number(to)}: ${text}`;
  return html("li", { ...attributes, style, title }, epochs >= WINDOW_EPOCHS / 12 ? text : "");
}

function earlyBarOf({ primary, epoch }) {
  const { text, hue = 0 } = tenureOf(primary);
  const title = `Epoch ${number(epoch)}: ${text}, by a failover that is in force ahead of its tick`;
  return html("li", { class: "early", style: `--hue: ${hue}`, title }, `failover to ${text}`);
}
