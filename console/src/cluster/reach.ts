import type { NodeAddress } from "./messages";

/**
 * The page's security policy names the nodes as they were when it was loaded, and cannot be changed. To reload would interrupt
 * the watch. So a node that has been added since is asked through an empty frame, which has the policy of today.
 */
class Reach {
  /** By origin, a window whose policy names it. */
  private readonly windows = new Map<string, Window>();
  private loading = false;

  /** Takes the page's own policy. */
  begin(policy: string) {
    this.allow(`${location.origin} ${policy}`, window);
  }

  fetch(url: URL, request: RequestInit): Promise<Response> {
    return (this.windows.get(url.origin) ?? globalThis).fetch(url.href, request);
  }

  extendTo(nodes: NodeAddress[]) {
    if (this.loading || this.windows.size === 0 || nodes.every(({ url }) => this.windows.has(new URL(url).origin)))
      return;
    const frame = Object.assign(document.createElement("iframe"), { src: "/reach.html", hidden: true });
    this.loading = true;
    frame.onload = () => {
      const known = this.windows.size;
      if (frame.contentDocument && frame.contentWindow) this.allow(frame.contentDocument.title, frame.contentWindow);
      if (this.windows.size === known) frame.remove();
      this.loading = false;
    };
    document.head.append(frame);
  }

  private allow(policy: string, from: Window) {
    for (const [source] of policy.matchAll(/https?:\/\/[^\s;]+/g)) {
      const { origin } = new URL(source);
      if (!this.windows.has(origin)) this.windows.set(origin, from);
    }
  }
}

export const reach = new Reach();
