// A press must act on what its operator has read, though the page changes several times a second.
import { useLayoutEffect, useRef } from "preact/hooks";
import { Mistake } from "../picture/reading";

// Nobody reads a change and answers it sooner.
const readingMs = 1000;

/** What the pointer was over when it last moved or clicked. */
let aimedAt: EventTarget | null = null;
for (const type of ["pointermove", "click"]) addEventListener(type, ({ target }) => (aimedAt = target));

/**
 * Gives a button's ref, and a check that throws if a press may have been meant for something else: the button has slid
 * under a still pointer, or has changed its subject a moment ago, or while the pointer or the focus lay on it.
 */
export function useAim(subject?: string) {
  const button = useRef<HTMLButtonElement>(null);
  const last = useRef({ subject, changedMs: -Infinity, unnoticed: false }).current;
  useLayoutEffect(() => {
    if (subject === last.subject) return;
    const unnoticed = !!button.current?.matches(":hover, :focus");
    Object.assign(last, { subject, changedMs: performance.now(), unnoticed });
  }, [subject, last]);
  const check = (press: Event) => {
    const changed = last.unnoticed || performance.now() - last.changedMs < readingMs;
    last.unnoticed = false;
    if (changed) throw new Mistake("this has just changed: read it, and press again if you mean it");
    if ((press as PointerEvent).pointerType === "mouse" && press.target !== aimedAt)
      throw new Mistake("this moved under your pointer: press it again if you mean it");
  };
  return [button, check] as const;
}
