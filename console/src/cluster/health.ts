import type { NodeAddress, Nodes } from "./messages";

type Troubles = Pick<Nodes, "down" | "stalled">;

/** What is amiss in the cluster. A node cannot tell a dead peer from one beyond a partition, so those that it calls down are asked too. */
export class Health {
  private own: Troubles = { down: [], stalled: [] };
  /** The last answer of each of those, by name, unless it has since failed to give one. */
  private readonly others = new Map<string, Troubles>();
  private readonly asking = new Set<string>();

  /** The names of the nodes that none which answers can hear. */
  get down(): string[] {
    return this.own.down.filter((name) => this.allSay(({ down }) => down.includes(name)));
  }

  /** The names of the nodes that are up, but that the one which was asked cannot hear. */
  get cutOff(): string[] {
    const { down } = this;
    return this.own.down.filter((name) => !down.includes(name));
  }

  /** The sectors whose picture none of them sees advancing. */
  get stalled(): Nodes["stalled"] {
    return this.own.stalled.filter((one) =>
      this.allSay(({ stalled }) => stalled.some(({ sector }) => sector === one.sector)),
    );
  }

  take(own: Troubles, nodes: NodeAddress[], ask: (node: NodeAddress) => Promise<Troubles>) {
    this.own = own;
    for (const node of nodes) {
      const { name } = node;
      if (!own.down.includes(name)) this.others.delete(name);
      else if (!this.asking.has(name)) {
        this.asking.add(name);
        ask(node)
          .then(
            (said) => this.others.set(name, said),
            () => this.others.delete(name),
          )
          .finally(() => this.asking.delete(name));
      }
    }
  }

  private allSay(claim: (said: Troubles) => boolean): boolean {
    return this.own.down.flatMap((name) => this.others.get(name) ?? []).every(claim);
  }
}
