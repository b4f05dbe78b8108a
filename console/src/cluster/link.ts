import { Clock, pause } from "./clock";
import type { NodeAddress, Nodes } from "./messages";

/** An answer other than success. */
export class Refusal extends Error {
  constructor(
    readonly status: number,
    message: string,
  ) {
    super(message);
  }

  static async of(response: Response): Promise<Refusal> {
    const problem = await response.json().catch(() => ({}));
    return new Refusal(response.status, problem.error ?? response.statusText);
  }
}

export const isMissing = (error: unknown) => error instanceof Refusal && error.status === 404;

/** Whether asking again, here or at another node, would get the same refusal. */
export const isFinal = (error: unknown) =>
  error instanceof Refusal && error.status < 500 && ![401, 429].includes(error.status);

export type Method = "POST" | "PUT" | "DELETE";

export type Query = Record<string, string | number | undefined>;

const answerWithinMs = 15_000;
const attemptWithinMs = 4000;
const writeWithinMs = 20_000;
// A node that lags may not know of a new sign-in yet, so one refusal proves nothing. The others are tried meanwhile.
const rejectedAfterMs = 2000;

/** The console's way to the cluster: a credential, and whichever node it is using now. */
export class Link {
  readonly clock = new Clock();
  readonly authorization: string;
  node: NodeAddress = { name: location.host, url: location.origin };
  /** The names of the nodes that the others cannot hear. */
  down: string[] = [];
  /** The sectors whose picture is not advancing on any node. */
  stalled: Nodes["stalled"] = [];
  /** Called when the cluster says that the credential is no longer good. */
  onRejected = (_: Refusal) => {};
  private nodes = [this.node];
  private clockRead = false;
  private leaving = new AbortController();
  private rejectedSinceMs?: number;

  constructor(token: string) {
    this.authorization = `Bearer ${token}`;
  }

  /** Learns the cluster's nodes and its time. */
  async survey() {
    const startMs = performance.now();
    const { nodes, down, stalled, now_ms } = await this.json<Nodes>("/v1/nodes");
    const roundTripMs = performance.now() - startMs;
    if (roundTripMs < 500 || !this.clockRead) this.clock.set(now_ms, roundTripMs);
    this.clockRead = true;
    this.down = down;
    this.stalled = stalled;
    // The page's own address stays in the list: it may be a proxy, and the only way in.
    const own = nodes.find((node) => node.url === location.origin) ?? { name: location.host, url: location.origin };
    this.nodes = [own, ...nodes.filter((node) => node !== own)];
    this.node = this.nodes.find((node) => node.url === this.node.url) ?? own;
  }

  /** The address of this page at a node that is up, if the one that served it is not. */
  get refuge(): string | undefined {
    const [own] = this.nodes;
    return this.node !== own && this.down.includes(own.name) ? `${this.node.url}/${location.hash}` : undefined;
  }

  /** Leaves a node that has failed for the next, unless that has been done, and gives up on whatever it was asked. */
  moveOnFrom({ url }: NodeAddress) {
    if (this.node.url !== url) return;
    this.leaving.abort();
    this.leaving = new AbortController();
    this.node = this.nodes[(this.nodes.indexOf(this.node) + 1) % this.nodes.length];
  }

  async open(path: string, query: Query, request: RequestInit): Promise<Response> {
    const url = new URL(path, this.node.url);
    for (const [name, value] of Object.entries(query)) {
      if (value !== undefined) url.searchParams.set(name, String(value));
    }
    const headers = { ...request.headers, Authorization: this.authorization };
    const response = await fetch(url, { ...request, headers });
    if (response.ok) {
      this.rejectedSinceMs = undefined;
      return response;
    }
    const refusal = await Refusal.of(response);
    if (refusal.status === 401) {
      this.rejectedSinceMs ??= performance.now();
      if (performance.now() - this.rejectedSinceMs > rejectedAfterMs) this.onRejected(refusal);
    }
    throw refusal;
  }

  /** Asks something that has an end, and reads the answer. */
  async ask<T>(
    path: string,
    query: Query,
    read: (response: Response) => Promise<T>,
    { withinMs = answerWithinMs, ...request }: RequestInit & { withinMs?: number } = {},
  ) {
    const asking = new AbortController();
    const abort = () => asking.abort();
    const [timer, leaving] = [setTimeout(abort, withinMs), this.leaving.signal];
    leaving.addEventListener("abort", abort);
    request.signal?.addEventListener("abort", abort);
    try {
      return await read(await this.open(path, query, { ...request, signal: asking.signal }));
    } finally {
      clearTimeout(timer);
      leaving.removeEventListener("abort", abort);
    }
  }

  json<T>(path: string, query: Query = {}): Promise<T> {
    return this.ask(path, query, (response) => response.json());
  }

  /** Writes through whichever node will take it. Every attempt has the same key, so it counts once. */
  async write<T>(key: string, method: Method, path: string, body?: unknown, over?: string[]): Promise<T> {
    const condition = over && { "If-Match": over.map((version) => `"${version}"`).join(", ") };
    const headers = { "Content-Type": "application/json", "Idempotency-Key": key, ...condition };
    const request = { method, headers, body: JSON.stringify(body), withinMs: attemptWithinMs };
    for (const startMs = performance.now(); performance.now() - startMs < writeWithinMs; await pause(300)) {
      const { node } = this;
      try {
        return await this.ask(path, {}, (response) => response.json(), request);
      } catch (error) {
        if (isFinal(error)) throw error;
        this.moveOnFrom(node);
      }
    }
    throw new Refusal(503, "the cluster did not confirm this, so it may not be saved: check the log, and try again");
  }
}
