import { nextBeat } from "./beat";
import type { Link, Query } from "./link";

/** What to ask, or nothing while nobody needs the answer. */
export type Question = [path: string, query?: Query] | undefined;

/** Keeps an answer up to date. It has one request in flight at most, so answers cannot overtake each other. */
export class Poll<T> {
  answer?: T;
  protected asked = "";
  protected answered = "";
  private askedMs = -Infinity;
  protected heardMs = performance.now();
  /** Counts the calls of forget, so that an answer to an older question is known for one. */
  protected era = 0;
  private failed = false;

  constructor(
    protected readonly link: Link,
    private readonly everyMs: number,
    private readonly question: () => Question,
  ) {}

  /** How long it is since the cluster last answered. */
  get silentMs(): number {
    return performance.now() - this.heardMs;
  }

  /** The cluster is not answering, so any answer may be out of date, or of another second. */
  get failing(): boolean {
    return this.failed;
  }

  /** The answer is to another question than the present one, or there is none yet. */
  get behind(): boolean {
    const question = this.question();
    return question !== undefined && JSON.stringify(question) !== this.answered;
  }

  refresh() {
    this.askedMs = -Infinity;
  }

  /** Drops an answer that would mislead until the next one came. */
  forget() {
    this.answer = undefined;
    this.answered = "";
    this.failed = false;
    this.era++;
    this.refresh();
  }

  async run(changed: () => void, closed: AbortSignal) {
    for (; !closed.aborted; await nextBeat()) {
      const [question, era] = [this.takeDue(), this.era];
      if (!question) continue;
      const answer = await this.link.json<T>(...question).catch(() => undefined);
      if (era !== this.era || closed.aborted) continue;
      this.failed = answer === undefined;
      if (!this.failed) [this.answer, this.answered, this.heardMs] = [answer, this.asked, performance.now()];
      changed();
    }
  }

  /** The question, if it is time to ask it. */
  protected takeDue(): Question {
    const question = this.question();
    const fresh = JSON.stringify(question) === this.asked && performance.now() - this.askedMs < this.everyMs;
    if (!question || fresh) return undefined;
    [this.asked, this.askedMs] = [JSON.stringify(question), performance.now()];
    return question;
  }
}
