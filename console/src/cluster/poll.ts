import { nextBeat } from "./beat";
import type { Link, Query } from "./link";

/** What to ask, or nothing while nobody needs the answer. */
export type Question = [path: string, query?: Query] | undefined;

/** Keeps an answer up to date. It has one request in flight at most, so answers cannot overtake each other. */
export class Poll<T> {
  answer?: T;
  private asked = "";
  private answered = "";
  private askedMs = -Infinity;
  private heardMs = performance.now();
  /** Counts the calls of forget, so that an answer to an older question is known for one. */
  private era = 0;

  constructor(
    private readonly link: Link,
    private readonly everyMs: number,
    private readonly question: () => Question,
  ) {}

  /** How long it is since the cluster last answered. */
  get silentMs(): number {
    return performance.now() - this.heardMs;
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
    this.era++;
    this.refresh();
  }

  async run(heard: (answer: T) => void, closed: AbortSignal) {
    for (; !closed.aborted; await nextBeat()) {
      const [question, era] = [this.question(), this.era];
      const fresh = JSON.stringify(question) === this.asked && performance.now() - this.askedMs < this.everyMs;
      if (!question || fresh) continue;
      [this.asked, this.askedMs] = [JSON.stringify(question), performance.now()];
      const answer = await this.link.json<T>(...question).catch(() => undefined);
      if (answer === undefined || era !== this.era || closed.aborted) continue;
      [this.answer, this.answered, this.heardMs] = [answer, this.asked, performance.now()];
      heard(answer);
    }
  }
}
