// All that the page does regularly shares one timer, since waking it costs far more than looking what is due.

const beatMs = 100;
let waiting: (() => void)[] = [];
let timer: ReturnType<typeof setTimeout> | undefined;

export function nextBeat(): Promise<void> {
  timer ??= setTimeout(beat, beatMs);
  return new Promise((resolve) => waiting.push(resolve));
}

/** In a hidden tab each picture and the painter's pulse call this, since the page's timers may run only once a minute. */
export function beat() {
  clearTimeout(timer);
  const due = waiting;
  [waiting, timer] = [[], undefined];
  for (const resolve of due) resolve();
}

/** Takes a step at the first beat after each pause, until the signal is aborted. */
export async function repeat(pauseMs: number, step: () => unknown, signal: AbortSignal) {
  let dueMs = performance.now() + pauseMs;
  for (await nextBeat(); !signal.aborted; await nextBeat()) {
    if (performance.now() < dueMs) continue;
    await step();
    dueMs = performance.now() + pauseMs;
  }
}
