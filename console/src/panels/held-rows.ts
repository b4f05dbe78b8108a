import { useRef } from "preact/hooks";

// A pointer that has lain still for this long has been left there.
const holdMs = 20_000;

/** Keeps a list's rows in place while the pointer is over it, or a click would act on one that nobody had read. New ones go last. */
export function useHeldRows<Row extends { id: string }>(wanted: Row[]) {
  const shown = useRef({ rows: wanted, heldUntilMs: 0 }).current;
  const held = performance.now() < shown.heldUntilMs ? shown.rows : [];
  shown.rows = [...new Map([...held, ...wanted].map((row) => [row.id, row])).values()];
  const holding = {
    onPointerMove: () => (shown.heldUntilMs = performance.now() + holdMs),
    onPointerLeave: () => (shown.heldUntilMs = 0),
  };
  return [shown.rows, holding] as const;
}
