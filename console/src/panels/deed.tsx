// Anything that an operator asks of the cluster can take time, and can fail. Both must show.
import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { Refusal } from "../cluster/link";
import { Mistake } from "../picture/reading";
import { sentence } from "../picture/words";
import { useAim } from "./aim";

export function describeError(error: unknown): string {
  if (error instanceof Refusal || error instanceof Mistake) return sentence(error.message);
  return "This node does not answer. Try again, or open another node’s address.";
}

function useDeed(deed: (event: Event) => Promise<unknown>) {
  const [busy, setBusy] = useState(false);
  const [problem, setProblem] = useState("");
  const run = async (event: Event) => {
    event.preventDefault();
    if (busy) return;
    setBusy(true);
    setProblem("");
    await deed(event).catch((error) => setProblem(describeError(error)));
    setBusy(false);
  };
  return { busy, run, complaint: problem && <Complaint>{problem}</Complaint> };
}

const Complaint = ({ children }: { children: string }) => (
  <p class="complaint" role="alert">
    {children}
  </p>
);

export function DeedButton(props: {
  deed: () => Promise<unknown>;
  /** It names what the deed is done to, if that can change while the button stays. */
  subject?: string;
  children: ComponentChildren;
}) {
  const [button, checkAim] = useAim(props.subject);
  const { busy, run, complaint } = useDeed(async (press) => {
    checkAim(press);
    return props.deed();
  });
  return (
    <>
      <button type="button" class="outlined" ref={button} aria-busy={busy} onClick={run}>
        {props.children}
      </button>
      {complaint}
    </>
  );
}

/** A form that keeps what was typed until the cluster has taken it. */
export function DeedForm(props: {
  deed: () => Promise<unknown>;
  verb: string;
  /** It is told whether the deed is under way. */
  cancel: (busy: boolean) => void;
  children: ComponentChildren;
}) {
  const { busy, run, complaint } = useDeed(props.deed);
  return (
    <form class="deed" onSubmit={run}>
      {props.children}
      {complaint}
      <footer>
        <button type="submit" class="primary" aria-busy={busy}>
          {props.verb}
        </button>
        <button type="button" onClick={() => props.cancel(busy)}>
          Cancel
        </button>
      </footer>
    </form>
  );
}

export function Field(props: {
  name: string;
  value: string;
  set: (text: string) => void;
  rows?: number;
  hint?: string;
  focused?: boolean;
}) {
  const label = useRef<HTMLLabelElement>(null);
  useLayoutEffect(() => {
    if (props.focused) label.current?.control?.focus();
  }, [props.focused]);
  const shared = {
    value: props.value,
    placeholder: props.hint,
    onInput: (event: Event) => props.set((event.currentTarget as HTMLInputElement).value),
  };
  return (
    // biome-ignore lint/a11y/noLabelWithoutControl: it holds one control or the other
    <label class="field" ref={label}>
      <span>{props.name}</span>
      {props.rows ? <textarea rows={props.rows} {...shared} /> : <input type="text" {...shared} />}
    </label>
  );
}

/** Each option is a value and its name. */
export function Menu(props: { name: string; options: string[][]; value: string; set: (value: string) => void }) {
  return (
    <label class="field">
      <span>{props.name}</span>
      <select value={props.value} onChange={(event) => props.set(event.currentTarget.value)}>
        {props.options.map(([value, name]) => (
          <option key={value} value={value}>
            {name}
          </option>
        ))}
      </select>
    </label>
  );
}
