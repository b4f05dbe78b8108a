import type { ComponentChildren } from "preact";
import type { Desk } from "../desk";

/** Warns that what a draft was begun from has changed. The cluster refuses the draft until the operator chooses to go on. */
export function Overtaken({
  desk,
  draft,
  version,
  children,
}: {
  desk: Desk;
  draft: { over: string };
  version?: string;
  children: ComponentChildren;
}) {
  if (!version || version === draft.over || desk.logbook.wrote(version)) return null;
  const goOn = () => {
    draft.over = version;
    desk.set();
  };
  return (
    <p class="notice warning">
      <strong>Changed meanwhile</strong> {children}{" "}
      <button type="button" class="link" onClick={goOn}>
        Let mine replace that
      </button>
    </p>
  );
}
