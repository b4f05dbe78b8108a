import { Clock } from "./clock";
import type { NodeAddress } from "./messages";

/** An answer other than success. */
export class Refusal extends Error {
  constructor(
    readonly status: number,
    message: string,
  ) {
    super(message);
  }
}

export const isMissing = (error: unknown) => error instanceof Refusal && error.status === 404;

export type Query = Record<string, string | number | undefined>;

const answerWithinMs = 15_000;

/** The console's way to the cluster: a credential, and whichever node it is using now. */
export class Link {
  readonly clock = new Clock();
  node: NodeAddress = { name: location.host, url: location.origin };
  /** Called when a node says that the credential is not, or no longer, good. */
  onRejected = () => {};
  private nodes = [this.node];
  private clockRead = false;
  private leaving = new AbortController();

  constructor(private readonly token: string) {}

  /** Learns the cluster's nodes and its time. */
  async survey() {
    const startMs = performance.now();
    const { nodes, now_ms } = await this.json<{ nodes: NodeAddress[]; now_ms: number }>("/v1/nodes");
    const roundTripMs = performance.now() - startMs;
    if (roundTripMs < 500 || !this.clockRead) this.clock.set(now_ms, roundTripMs);
    this.clockRead = true;
    // The page's own address stays in the list: it may be a proxy, and the only way in.
    const own = nodes.find((node) => node.url === location.origin) ?? { name: location.host, url: location.origin };
    this.nodes = [own, ...nodes.filter((node) => node !== own)];
    this.node = this.nodes.find((node) => node.url === this.node.url) ?? own;
  }

  /** Moves to the next node, and gives up on whatever the last one was asked. */
  moveOn() {
    this.leaving.abort();
    this.leaving = new AbortController();
    this.node = this.nodes[(this.nodes.indexOf(this.node) + 1) % this.nodes.length];
  }

  async open(path: string, query: Query, signal: AbortSignal): Promise<Response> {
    const url = new URL(path, this.node.url);
    for (const [name, value] of Object.entries(query)) {
      if (value !== undefined) url.searchParams.set(name, String(value));
    }
    const response = await fetch(url, { headers: { Authorization: `Bearer ${this.token}` }, signal });
    if (response.ok) return response;
    if (response.status === 401 || response.status === 403) this.onRejected();
    const problem = await response.json().catch(() => ({}));
    throw new Refusal(response.status, problem.error ?? response.statusText);
  }

  /** Asks something that has an end, and reads the answer. */
  async ask<T>(path: string, query: Query, read: (response: Response) => Promise<T>, withinMs = answerWithinMs) {
    const request = new AbortController();
    const abort = () => request.abort();
    const [timer, leaving] = [setTimeout(abort, withinMs), this.leaving.signal];
    leaving.addEventListener("abort", abort);
    try {
      return await read(await this.open(path, query, request.signal));
    } finally {
      clearTimeout(timer);
      leaving.removeEventListener("abort", abort);
    }
  }

  json<T>(path: string, query: Query = {}): Promise<T> {
    return this.ask(path, query, (response) => response.json());
  }
}
