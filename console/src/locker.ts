import type { Credential } from "./cluster/messages";

type Item = "waters" | "filters" | "layers" | "notes" | "zone" | "writes";

/** What one person's desk keeps over a reload, or a sign-in that runs out. It lasts as long as the tab, and nobody else inherits it. */
export class Locker {
  private readonly prefix: string;

  constructor({ subject, id }: Credential) {
    this.prefix = `coastpic.${JSON.stringify(subject ?? id)}.`;
  }

  get<T>(item: Item): T | undefined {
    return JSON.parse(sessionStorage.getItem(this.prefix + item) ?? "null") ?? undefined;
  }

  put(item: Item, value: unknown) {
    const text = JSON.stringify(value ?? null);
    if (text !== sessionStorage.getItem(this.prefix + item)) sessionStorage.setItem(this.prefix + item, text);
  }

  /** For signing out, since a whole watch may share one token. */
  empty() {
    for (const key of Object.keys(sessionStorage)) if (key.startsWith(this.prefix)) sessionStorage.removeItem(key);
  }
}
