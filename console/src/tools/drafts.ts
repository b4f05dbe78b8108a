import type { Locker } from "../locker";
import { ZoneDraft } from "./zone-draft";

export interface NoteDraft {
  track: string;
  /** The vessel's name. */
  name: string;
  text: string;
  /** The version that it is to replace. */
  over: string;
}

/** What has been typed and not saved. Only saving, cancelling or signing out ends a draft. */
export class Drafts {
  notes: NoteDraft[];
  zone?: ZoneDraft;

  constructor(private readonly locker: Locker) {
    this.notes = locker.get("notes") ?? [];
    const zone = locker.get<object>("zone");
    this.zone = zone && Object.assign(new ZoneDraft(), zone);
  }

  keep() {
    this.locker.put("notes", this.notes);
    this.locker.put("zone", this.zone);
  }

  /** Ends a draft, given as JSON, unless it has been changed since. */
  end(draft?: string) {
    this.notes = this.notes.filter((note) => JSON.stringify(note) !== draft);
    if (JSON.stringify(this.zone) === draft) this.zone = undefined;
  }
}
