// A sound clock may be this far out, as the nodes' own differ.
const slackMs = 250;

/** The cluster's time. A desk's own clock may be wrong, and would make a stale picture look fresh. */
export class Clock {
  private clusterMs = Date.now();
  private wallMs = Date.now();
  private steadyMs = performance.now();

  /** Takes a reading of the cluster's clock that has only just arrived. */
  set(clusterMs: number, roundTripMs: number) {
    this.clusterMs = clusterMs + roundTripMs / 2;
    this.wallMs = Date.now();
    this.steadyMs = performance.now();
  }

  /** Whether such a reading proves this clock wrong, at whatever moment of its round trip it was taken. */
  isRefutedBy(clusterMs: number, roundTripMs: number): boolean {
    const aheadMs = this.nowMs() - clusterMs;
    return aheadMs < -slackMs || aheadMs > roundTripMs + slackMs;
  }

  /** The steady clock stops while the computer sleeps, and the wall clock can be set back: believe the later. */
  nowMs(): number {
    return this.clusterMs + Math.max(Date.now() - this.wallMs, performance.now() - this.steadyMs);
  }
}

/** Resolves after a time, or at once when the signal is aborted. */
export function pause(ms: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const done = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", done);
      resolve();
    };
    const timer = setTimeout(done, ms);
    signal?.addEventListener("abort", done);
  });
}
