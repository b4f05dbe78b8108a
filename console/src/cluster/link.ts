import { repeat } from "./beat";
import { Clock, pause } from "./clock";
import { Health } from "./health";
import type { NodeAddress, Nodes } from "./messages";
import { reach } from "./reach";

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

/** Without a node, it goes to the link's own. */
type Asking = RequestInit & { node?: NodeAddress };

const answerWithinMs = 15_000;
const surveyWithinMs = 8000;
// An answer that takes this much longer than the quickest says too little of the time.
const heldUpMs = 500;
const askAgainMs = 1500;
const mostAskedAtOnce = 3;
const attemptWithinMs = 4000;
const writeWithinMs = 20_000;
// A node that lags may not know of a new sign-in yet, so one refusal proves nothing. The others are tried meanwhile.
const rejectedAfterMs = 2000;

/**
 * The console's way to the cluster: a credential, and the node that last served it well. A request that fails goes round the
 * nodes by itself, and never disturbs another, since what one sector cannot give another may.
 */
export class Link {
  readonly clock = new Clock();
  readonly authorization: string;
  node: NodeAddress = { name: location.host, url: location.origin };
  readonly health = new Health();
  /** Called when the cluster says that the credential is no longer good. */
  onRejected = (_: Refusal) => {};
  private nodes = [this.node];
  private roundTripsMs: number[] = [];
  private quickestMs = Infinity;
  private rejectedSinceMs?: number;

  constructor(readonly token: string) {
    this.authorization = `Bearer ${token}`;
  }

  /** Learns the cluster's nodes and its time. */
  async survey() {
    const startMs = performance.now();
    const { node } = this;
    const askAt = (node: NodeAddress) =>
      this.ask<Nodes>("/v1/nodes", {}, (response) => response.json(), { node, withinMs: surveyWithinMs });
    const { nodes, down, stalled, now_ms } = await askAt(node).catch((error) => {
      if (this.node === node) this.prefer(this.after(node)); // any node that is up can answer this
      throw error;
    });
    const roundTripMs = performance.now() - startMs;
    if (this.clock.isRefutedBy(now_ms, roundTripMs)) this.quickestMs = Infinity;
    this.quickestMs = Math.min(this.quickestMs, roundTripMs);
    if (roundTripMs < this.quickestMs + heldUpMs) this.clock.set(now_ms, roundTripMs);
    this.roundTripsMs = [...this.roundTripsMs.slice(-2), roundTripMs];
    reach.extendTo(nodes);
    this.health.take({ down, stalled }, nodes, askAt);
    // The page's own address stays in the list: it may be a proxy, and the only way in.
    const own = nodes.find((node) => node.url === location.origin) ?? { name: location.host, url: location.origin };
    this.nodes = [own, ...nodes.filter((node) => node !== own)];
    this.node = this.nodes.find((node) => node.url === this.node.url) ?? own;
  }

  /** The address of this page at a node that is up, if the one that served it is not. */
  get refuge(): string | undefined {
    const [own] = this.nodes;
    return this.node !== own && this.health.down.includes(own.name) ? `${this.node.url}/${location.hash}` : undefined;
  }

  /** The least of late. */
  get roundTripMs(): number {
    return this.roundTripsMs.length > 0 ? Math.min(...this.roundTripsMs) : 0;
  }

  /** The node to try when one has failed. */
  after({ url }: NodeAddress): NodeAddress {
    return this.nodes[(this.nodes.findIndex((node) => node.url === url) + 1) % this.nodes.length];
  }

  /** Sends new requests to a node that has given what another could not. */
  prefer({ url }: NodeAddress) {
    this.node = this.nodes.find((node) => node.url === url) ?? this.node;
  }

  async open(path: string, query: Query, { node = this.node, ...request }: Asking): Promise<Response> {
    const url = new URL(path, node.url);
    for (const [name, value] of Object.entries(query)) {
      if (value !== undefined) url.searchParams.set(name, String(value));
    }
    const headers = { ...request.headers, Authorization: this.authorization };
    const response = await reach.fetch(url, { ...request, headers });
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
    { withinMs = answerWithinMs, ...request }: Asking & { withinMs?: number } = {},
  ) {
    const asking = new AbortController();
    const abort = () => asking.abort();
    const timer = setTimeout(abort, withinMs);
    request.signal?.addEventListener("abort", abort);
    try {
      return await read(await this.open(path, query, { ...request, signal: asking.signal }));
    } finally {
      clearTimeout(timer);
      request.signal?.removeEventListener("abort", abort);
    }
  }

  json<T>(path: string, query: Query = {}): Promise<T> {
    return this.get(path, query, (response) => response.json());
  }

  /** If the first node has yet to answer, and the link is at another by now, that is asked too. The first answer counts. */
  get<T>(path: string, query: Query, read: (response: Response) => Promise<T>, first = this.node): Promise<T> {
    const [settled, asked, startMs] = [new AbortController(), new Set<string>(), performance.now()];
    const { signal } = settled;
    return new Promise<T>((resolve, reject) => {
      const askAt = (node: NodeAddress) => {
        const { url } = node;
        if (asked.has(url) || asked.size === mostAskedAtOnce || performance.now() - startMs > answerWithinMs) return;
        asked.add(url);
        this.ask(path, query, read, { node, signal }).then(resolve, (error) => {
          asked.delete(url);
          if (asked.size === 0 || isFinal(error)) reject(error);
        });
      };
      askAt(first);
      repeat(askAgainMs, () => askAt(this.node), signal);
    }).finally(() => settled.abort());
  }

  /** Writes through whichever node will take it. Every attempt has the same key, so it counts once. */
  async write<T>(key: string, method: Method, path: string, body?: unknown, over?: string[]): Promise<T> {
    const condition = over && { "If-Match": over.map((version) => `"${version}"`).join(", ") };
    const headers = { "Content-Type": "application/json", "Idempotency-Key": key, ...condition };
    const request = { method, headers, body: JSON.stringify(body), withinMs: attemptWithinMs };
    let { node } = this;
    for (const startMs = performance.now(); performance.now() - startMs < writeWithinMs; await pause(300)) {
      try {
        return await this.ask(path, {}, (response) => response.json(), { ...request, node });
      } catch (error) {
        if (isFinal(error)) throw error;
        node = this.after(node);
      }
    }
    throw new Refusal(503, "the cluster did not confirm this, so it may not be saved: check the log, and try again");
  }
}
