// Reaches the pod through any one server, and finds another when that one stops answering or is
// cut off.

const REQUEST_TIMEOUT_MS = 3000;
// A server that is cut off answers only once it has given up on the leaders.
const CUT_OFF_TIMEOUT_MS = 15_000;
const PROBE_TIMEOUT_MS = 700;
const LONGEST_TOKEN = 7000;
const PROBES_AT_ONCE = 32;
const BETWEEN_SEARCHES_MS = 2000;

export class Unauthorized extends Error {}

export class Connection {
  #token;
  #address = location.host;
  #servers = [];
  #podId;
  #searchAgainAt = 0;

  constructor(token) {
    this.#token = token;
  }

  // Of this page, on the server that is now in use.
  get link() {
    return `${this.#url(this.#address, "/")}#token=${encodeURIComponent(this.#token)}`;
  }

  async get(path, address = this.#address, timeoutMs = REQUEST_TIMEOUT_MS) {
    // The browser would not send such a token, or the server would close the connection on it.
    if (/[^ -~]/.test(this.#token) || this.#token.length > LONGEST_TOKEN) throw new Unauthorized();
    const response = await fetch(this.#url(address, path), {
      headers: { authorization: `Bearer ${this.#token}` },
      signal: AbortSignal.timeout(timeoutMs),
    });
    if (response.status === 401) throw new Unauthorized();
    if (!response.ok) throw new Error(await response.text());
    return response.json();
  }

  // Throws if no server answers, and Unauthorized if all that do refuse the token.
  async overview() {
    const overview = await this.#overviewHere().catch(() => null);
    if (!overview) return this.#overviewElsewhere();
    const isWell = overview.headline.tone === "good";
    return !isWell && (await this.#leaveIfNotReady()) ? this.#overviewHere() : overview;
  }

  async #overviewElsewhere() {
    if (!this.#podId) this.#servers = (await this.get("/api/servers")).http.map((http) => ({ http }));
    const ready = await this.#findServer("/readyz", PROBES_AT_ONCE).catch(() => null);
    this.#address = ready ?? (await this.#findServer("/livez", this.#servers.length));
    if (ready) return this.#overviewHere();
    return { ...(await this.#overviewHere(CUT_OFF_TIMEOUT_MS)), mayBeCutOff: true };
  }

  async #overviewHere(timeoutMs = REQUEST_TIMEOUT_MS) {
    const overview = await this.get("/api/overview", this.#address, timeoutMs);
    this.#podId ??= overview.id;
    if (overview.id !== this.#podId) throw new Error("another pod has taken that address");
    this.#servers = overview.servers.filter((server) => server.standing !== "removed");
    return overview;
  }

  // A server that is cut off sees faults that are not there. Returns whether the page has moved.
  async #leaveIfNotReady() {
    if (Date.now() < this.#searchAgainAt || (await this.#passes("/readyz", this.#address))) {
      return false;
    }
    const found = await this.#findServer("/readyz", PROBES_AT_ONCE).catch(() => null);
    if (found) this.#address = found;
    else this.#searchAgainAt = Date.now() + BETWEEN_SEARCHES_MS;
    return found !== null;
  }

  // Those that were last seen up come first, and at random, so that open pages spread out.
  async #findServer(check, most) {
    const order = this.#servers
      .map(({ http, process }) => ({ http, rank: Math.random() - (process === "up") }))
      .sort((a, b) => a.rank - b.rank)
      .slice(0, most);
    let refusal;
    while (order.length > 0) {
      const probes = order.splice(0, PROBES_AT_ONCE).map(({ http }) => this.#probe(check, http));
      const found = await Promise.any(probes).catch(({ errors }) => {
        refusal ??= errors.find((error) => error instanceof Unauthorized);
      });
      if (found) return found;
    }
    throw refusal ?? new Error("no server answers");
  }

  async #probe(check, address) {
    if (!(await this.#passes(check, address))) throw new Error(`it fails ${check}`);
    await this.get("/api/servers", address, PROBE_TIMEOUT_MS);
    return address;
  }

  async #passes(check, address) {
    const signal = AbortSignal.timeout(PROBE_TIMEOUT_MS);
    return (await fetch(this.#url(address, check), { signal }).catch(() => null))?.ok ?? false;
  }

  #url(address, path) {
    return `${location.protocol}//${address}${path}`;
  }
}
