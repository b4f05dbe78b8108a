import { type Alert, caution, emergency, type Rank, warning } from "../cluster/records";

const emergencyAgainMs = 10_000;
// Alerts that come close together get one sound, unless a later one is graver.
const quietForMs = 3000;

/** Decides when to sound: once for a new alert, and over and over for an emergency until someone acknowledges it. */
export class Bell {
  private heard = new Set<string>();
  private rung = { rank: caution as Rank, atMs: -Infinity };

  /** Takes the open alerts, and returns the rank to sound, if any. */
  hear(alerts: Alert[], nowMs: number): Rank | undefined {
    const waiting = alerts.filter(({ acknowledged }) => !acknowledged);
    const { rung } = this;
    const sinceMs = nowMs - rung.atMs;
    const due = waiting.filter(({ id, rank }) => {
      if (this.heard.has(id)) return rank === emergency && (rung.rank !== emergency || sinceMs >= emergencyAgainMs);
      return rank < rung.rank || sinceMs >= quietForMs;
    });
    this.heard = new Set(waiting.map(({ id }) => id));
    if (due.length === 0) return undefined;
    this.rung = { rank: Math.min(...due.map(({ rank }) => rank)) as Rank, atMs: nowMs };
    return this.rung.rank;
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
