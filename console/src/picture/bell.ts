import { type AlertKind, type Alerts, caution, emergency, type Rank, warning } from "../cluster/records";

const emergencyAgainMs = 10_000;
// The next sound waits this long, unless it is graver.
const quietForMs = 3000;

/** Decides when to sound: once for new alerts of a rank, and over and over for an emergency until someone acknowledges it. */
export class Bell {
  private heard = new Set<string>();
  private counts: Alerts["kinds"];
  /** The ranks that have yet to sound, oldest first. They take turns, so that a flood of one cannot drown another. */
  private readonly owed = new Set<Rank>();
  private rung = { rank: caution as Rank, atMs: -Infinity };
  private emergencyMs = -Infinity;

  /** Takes the open alerts, and returns the rank to sound, if any. */
  hear(answer: Alerts, nowMs: number): Rank | undefined {
    this.takeNews(answer);
    const urgent = answer.alerts.some(({ rank, acknowledged }) => rank === emergency && !acknowledged);
    if (urgent && nowMs - this.emergencyMs >= emergencyAgainMs) this.owed.add(emergency);
    const quiet = nowMs - this.rung.atMs >= quietForMs;
    const due = [...this.owed].filter((rank) => quiet || rank < this.rung.rank);
    if (due.length === 0) return undefined;
    const rank = due.includes(emergency) ? emergency : due[0];
    this.owed.delete(rank);
    this.rung = { rank, atMs: nowMs };
    if (rank === emergency) this.emergencyMs = nowMs;
    return rank;
  }

  private takeNews({ alerts, kinds = {} }: Alerts) {
    const fresh = alerts.filter(({ id }) => !this.heard.has(id));
    for (const { rank, acknowledged } of fresh) if (!acknowledged) this.owed.add(rank);
    // The list is cut short in a flood. An alert that is beyond its end shows only in the count of its kind.
    for (const kind of Object.keys(kinds) as AlertKind[]) {
      const rise = (kinds[kind] ?? 0) - ((this.counts ?? kinds)[kind] ?? 0);
      if (rise > fresh.filter((alert) => alert.kind === kind).length) this.owed.add(caution);
    }
    this.heard = new Set(alerts.map(({ id }) => id));
    this.counts = kinds;
  }
}

/** The graver the alert, the more notes. An emergency has the two tones of the radiotelephone alarm. */
const tunesHz: Record<Rank, number[]> = {
  [emergency]: [2200, 1300, 2200, 1300, 2200, 1300],
  [warning]: [880, 880],
  [caution]: [660],
};
const noteS = 0.25;

export class Speaker {
  muted = false;
  private readonly audio = new AudioContext();

  /** A browser allows no sound until the page has been clicked or typed in. */
  get barred(): boolean {
    return this.audio.state !== "running";
  }

  wake() {
    this.audio.resume().catch(() => {}); // it stays barred, and the page says so
  }

  close() {
    this.audio.close();
  }

  play(rank: Rank) {
    if (this.muted || this.barred) return;
    for (const [i, frequency] of tunesHz[rank].entries()) {
      const startS = this.audio.currentTime + i * noteS;
      const [tone, volume] = [new OscillatorNode(this.audio, { frequency }), new GainNode(this.audio, { gain: 0 })];
      volume.gain.setTargetAtTime(0.2, startS, 0.005).setTargetAtTime(0, startS + 0.7 * noteS, 0.015);
      tone.connect(volume).connect(this.audio.destination);
      tone.start(startS);
      tone.stop(startS + noteS);
    }
  }
}
