import { nextBeat } from "./beat";
import type { Link } from "./link";
import type { NodeAddress } from "./messages";
import { Poll, type Question } from "./poll";
import { type Alert, type Alerts, awaitsHelp, emergency, latestOf } from "./records";

const everyMs = 1000;
const overdueMs = 2500;
// A node waits 3 s for a sector that does not answer, so its replies may be that far apart.
const currentMs = 5000;

interface Reply {
  node: NodeAddress;
  answer: Alerts;
  missing: string[];
  askedMs: number;
  heardMs: number;
}

interface Listing {
  alert: Alert;
  /** The newest reply that had it. */
  reply: Reply;
  /** Each set of sectors that a reply has lacked, and had it all the same. An alert does not name its own sector. */
  despite: Map<string, string[]>;
}

/** A call has a copy in each sector that raised it, and may be listed under any. */
const idsOf = ({ id, folded = [] }: Alert) => [id, ...folded];
/** Whether a copy gives an alert's place, if that has one. */
function liesWith(alert: Alert, copy: Alert): boolean {
  const withinDeg = 0.005;
  const [at, other] = [latestOf(alert), latestOf(copy)];
  const isNear = Math.hypot(at.lat - other.lat, at.lon - other.lon) < withinDeg;
  return at.located === false || (other.located !== false && isNear);
}
const isCurrent = ({ heardMs }: Reply) => performance.now() - heardMs < currentMs;
const tier = ({ ended_ms, rank, holds, acknowledged }: Alert) =>
  holds && !acknowledged ? -1 : Number(!!ended_ms && rank !== emergency);
const byUrgency = (a: Alert, b: Alert) =>
  tier(a) - tier(b) || a.rank - b.rank || b.raised_ms - a.raised_ms || (a.id < b.id ? -1 : 1);

/**
 * Keeps a list of the present alerts. While the link's node gives less than all of it, the others are tried in turn, and
 * their answers are joined. An alert leaves the list only on the word of a node that can reach its sector.
 */
export class AlertPoll extends Poll<Alerts> {
  /** The last of each node, by its address. */
  private readonly replies = new Map<string, Reply>();
  private readonly listings = new Map<string, Listing>();
  private readonly inFlight = new Map<string, "asked" | "arriving">();
  private begunMs = performance.now();
  private tried?: NodeAddress;

  constructor(link: Link, question: () => Question) {
    super(link, everyMs, question);
  }

  override get failing(): boolean {
    return performance.now() - Math.max(this.begunMs, this.heardMs) > currentMs;
  }

  /** Whether an alert is listed only as it was last heard of, since no node can tell of it now. */
  isOutOfReach({ id }: Alert): boolean {
    const listing = this.listings.get(id);
    return !!listing && !isCurrent(listing.reply);
  }

  takeOver(former: AlertPoll) {
    for (const [id, listing] of former.listings) if (!this.listings.has(id)) this.listings.set(id, listing);
  }

  /** Drops some alerts. Those that a node still gives come back. */
  drop(unwanted: (alert: Alert) => boolean) {
    for (const [id, { alert }] of this.listings) if (unwanted(alert)) this.listings.delete(id);
  }

  override forget() {
    super.forget();
    this.replies.clear();
    this.listings.clear();
    this.begunMs = performance.now();
  }

  override async run(changed: () => void, closed: AbortSignal) {
    for (; !closed.aborted; await nextBeat()) {
      const question = this.takeDue();
      if (question) for (const node of this.nodesToAsk()) this.ask(node, question, closed).then(changed, () => {}); // it is asked again
    }
  }

  /** The link's node, those that have what it lacks, and one more while any sector is lacking. */
  private nodesToAsk(): NodeAddress[] {
    const { link } = this;
    const nodes = [link.node];
    if (this.isServed()) return nodes;
    let lacking = this.currentOf(link.node)?.missing;
    for (const { node, missing } of this.current()) {
      const still = lacking?.filter((sector) => missing.includes(sector)) ?? missing;
      if (still.length !== lacking?.length) nodes.push(node);
      lacking = still;
    }
    if (nodes.length > 1 && lacking?.length === 0) return nodes;
    this.tried = link.after(this.tried ?? link.node);
    return [...nodes, this.tried];
  }

  /** A list that is slow to arrive means a thin link, which more requests would only clog. */
  private isServed(): boolean {
    const own = this.replies.get(this.link.node.url);
    const prompt = performance.now() - (own?.heardMs ?? this.begunMs) < overdueMs;
    return !own?.missing.length && (prompt || this.inFlight.get(this.link.node.url) === "arriving");
  }

  private async ask(node: NodeAddress, [path, query = {}]: NonNullable<Question>, signal: AbortSignal) {
    if (this.inFlight.has(node.url)) return;
    const [askedMs, { era, asked }] = [performance.now(), this];
    const read = (response: Response): Promise<Alerts> => {
      this.inFlight.set(node.url, "arriving");
      return response.json();
    };
    this.inFlight.set(node.url, "asked");
    const answer = await this.link
      .ask(path, query, read, { node, signal })
      .finally(() => this.inFlight.delete(node.url));
    if (era !== this.era) return;
    const reply = { node, answer, missing: answer.missing_sectors ?? [], askedMs, heardMs: performance.now() };
    const toBeat = this.currentOf(this.link.node)?.missing.length || Infinity;
    if (!this.isServed() && reply.missing.length < toBeat) this.link.prefer(node);
    this.take(reply);
    [this.answer, this.answered, this.heardMs] = [this.joined(), asked, reply.heardMs];
  }

  private take(reply: Reply) {
    const { listings } = this;
    this.replies.set(reply.node.url, reply);
    if (reply.missing.length > 0) this.partFromCopies(reply);
    for (const alert of reply.answer.alerts) {
      const listing = listings.get(alert.id) ?? { alert, reply, despite: new Map() };
      listing.despite.set(reply.missing.join(), reply.missing);
      listings.set(alert.id, listing.reply.askedMs > reply.askedMs ? listing : { ...listing, alert, reply });
    }
    const given = new Set(reply.answer.alerts.flatMap(idsOf));
    for (const [id, { alert, reply: last, despite }] of listings) {
      const wouldHaveIt =
        idsOf(alert).some((copy) => given.has(copy)) ||
        [...despite.values()].some((lacked) => reply.missing.every((one) => lacked.includes(one)));
      if ((wouldHaveIt && last.heardMs < reply.askedMs) || !(isCurrent(last) || awaitsHelp(alert))) listings.delete(id);
    }
  }

  /** Lists a call apart from the copy that a reply still has, if its place was known only to a sector that the reply lacks. */
  private partFromCopies({ answer }: Reply) {
    const given = new Map(answer.alerts.flatMap((copy) => idsOf(copy).map((id) => [id, copy])));
    for (const { alert, reply } of [...this.listings.values()]) {
      const copies = idsOf(alert).flatMap((id) => given.get(id) ?? []);
      const [id, ...folded] = idsOf(alert).filter((id) => !given.has(id));
      if (!id || !awaitsHelp(alert) || copies.length === 0 || copies.some((copy) => liesWith(alert, copy))) continue;
      const despite = new Map([[reply.missing.join(), reply.missing]]);
      this.listings.delete(alert.id);
      this.listings.set(id, { alert: { ...alert, id, folded }, reply, despite });
    }
  }

  /** The fullest reply, with the alerts that only others have given. */
  private joined(): Alerts {
    const replies = this.current();
    const [{ answer, missing }] = replies;
    const alerts = [...this.listings.values()].map(({ alert }) => alert).sort(byUrgency);
    const counted = new Set(answer.alerts.map(({ id }) => id));
    const added = alerts.filter(({ id }) => !counted.has(id));
    const kinds = { ...answer.kinds };
    for (const { kind } of added) kinds[kind] = (kinds[kind] ?? 0) + 1;
    const lacking = missing.filter((sector) => replies.every((reply) => reply.missing.includes(sector)));
    return {
      ...answer,
      alerts,
      kinds,
      total: answer.total + added.length,
      renamed: Object.assign({}, ...replies.map((reply) => reply.answer.renamed).reverse()),
      missing_sectors: lacking.length > 0 ? lacking : undefined,
    };
  }

  /** The fullest first, and among equals the link's node, so that counts do not flicker. */
  private current(): Reply[] {
    const isOther = ({ node }: Reply) => Number(node.url !== this.link.node.url);
    return [...this.replies.values()]
      .filter(isCurrent)
      .sort((a, b) => a.missing.length - b.missing.length || isOther(a) - isOther(b));
  }

  private currentOf({ url }: NodeAddress): Reply | undefined {
    return this.current().find(({ node }) => node.url === url);
  }
}
