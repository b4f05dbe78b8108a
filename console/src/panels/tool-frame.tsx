import type { ComponentChildren } from "preact";
import type { Desk } from "../desk";
import { IconButton } from "./controls";
import { DeedForm } from "./deed";

interface Props {
  desk: Desk;
  name: string;
  hint: ComponentChildren;
  children: ComponentChildren;
}

export function ToolFrame({ desk, name, hint, children }: Props) {
  return (
    <section class="card tool" aria-label={name}>
      <header>
        <h2>
          {name} <small>{hint}</small>
        </h2>
        <IconButton icon="close" label="Put it down" onClick={() => desk.putDown(desk.tool)} />
      </header>
      {children}
    </section>
  );
}

/** A tool that ends in a request to the cluster, and is put down once that has succeeded. */
export function ToolForm({ verb, deed, children, ...frame }: Props & { verb: string; deed: () => Promise<unknown> }) {
  const { desk } = frame;
  const { tool } = desk;
  const putDown = () => desk.putDown(tool);
  const cancel = (busy: boolean) => {
    if (busy) desk.logbook.cancelTooLate();
    putDown();
  };
  return (
    <ToolFrame {...frame}>
      <DeedForm verb={verb} deed={() => deed().then(putDown)} cancel={cancel}>
        {children}
      </DeedForm>
    </ToolFrame>
  );
}

/** Binds a field to one of a tool's texts. */
export const bind = <Key extends string>(desk: Desk, tool: Record<NoInfer<Key>, string>, key: Key) => ({
  value: tool[key],
  set(text: string) {
    tool[key] = text;
    desk.set();
  },
});

/** Gives a way to change any of a tool's fields. */
export const changer =
  <Draft extends object>(desk: Desk, draft: Draft) =>
  (changes: Partial<Draft>) => {
    Object.assign(draft, changes);
    desk.set();
  };
