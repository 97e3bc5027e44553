// Reaches the pod through any one server, and finds another when that one stops answering.

const REQUEST_TIMEOUT_MS = 3000;
const PROBE_TIMEOUT_MS = 700;
const PROBES_AT_ONCE = 32;

export class Unauthorized extends Error {}

export class Connection {
  #token;
  #address = location.host;
  #servers = [];
  #podId;

  constructor(token) {
    this.#token = token;
  }

  // Of this page, on the server that is now in use.
  get link() {
    return `${this.#url(this.#address, "/")}#token=${encodeURIComponent(this.#token)}`;
  }

  async get(path, address = this.#address, timeoutMs = REQUEST_TIMEOUT_MS) {
    // The browser would not send it, and no pod has such a token.
    if (/[^ -~]/.test(this.#token)) throw new Unauthorized();
    const response = await fetch(this.#url(address, path), {
      headers: { authorization: `Bearer ${this.#token}` },
      signal: AbortSignal.timeout(timeoutMs),
    });
    if (response.status === 401) throw new Unauthorized();
    if (!response.ok) throw new Error(await response.text());
    return response.json();
  }

  // Throws if no server answers, and Unauthorized if all that do refuse the token.
  async status() {
    try {
      return await this.#statusHere();
    } catch (error) {
      if (!this.#podId) throw error;
      this.#address = await this.#findServer();
      return this.#statusHere();
    }
  }

  async #statusHere() {
    const status = await this.get("/api/status");
    this.#podId ??= status.pod_id;
    if (status.pod_id !== this.#podId) throw new Error("another pod has taken that address");
    this.#servers = status.servers;
    return status;
  }

  // Those that were last seen up come first, and at random, so that open pages spread out.
  async #findServer() {
    const order = this.#servers
      .map((server) => ({ address: server.http, rank: Math.random() - server.process_up }))
      .sort((a, b) => a.rank - b.rank);
    let refusal;
    while (order.length > 0) {
      const probes = order.splice(0, PROBES_AT_ONCE).map(({ address }) => this.#probe(address));
      const found = await Promise.any(probes).catch(({ errors }) => {
        refusal ??= errors.find((error) => error instanceof Unauthorized);
      });
      if (found) return found;
    }
    throw refusal ?? new Error("no server answers");
  }

  async #probe(address) {
    const signal = AbortSignal.timeout(PROBE_TIMEOUT_MS);
    const response = await fetch(this.#url(address, "/livez"), { signal });
    if (!response.ok) throw new Error("its process is not running");
    await this.get("/api/servers", address, PROBE_TIMEOUT_MS);
    return address;
  }

  #url(address, path) {
    return `${location.protocol}//${address}${path}`;
  }
}
