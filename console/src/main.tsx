import { render } from "preact";
import { useEffect, useState } from "preact/hooks";
import { takeToken } from "./address";
import { applyPalette, savedPalette } from "./chart/palette";
import { Link } from "./cluster/link";
import type { Coast, Credential, Region, Settings } from "./cluster/messages";
import { reach } from "./cluster/reach";
import { beginSignIn, finishSignIn, passRenewalOn, renewSignIn } from "./cluster/sign-in";
import { endSignIn, owedSignOuts, resumeSignOuts } from "./cluster/sign-out";
import { Desk } from "./desk";
import { Console } from "./panels/console";
import { describeError } from "./panels/deed";
import { SignIn } from "./panels/sign-in";
import { readToken } from "./picture/reading";
import "./style/palettes.css";
import "./style/controls.css";
import "./style/layout.css";
import "./style/panels.css";
import "./style/watch.css";
import "./style/tablet.css";

// The token is kept for this tab alone, and is forgotten when the tab closes.
const tokenKey = "coastpic.token";

// A tab that was duplicated for a second screen has the same sign-in, and must get its successor.
const renewals = new BroadcastChannel("coastpic.renewals");

async function openDesk(link: Link, settings: Settings): Promise<Desk> {
  const [me, coast, { regions }] = await Promise.all([
    link.json<Credential>("/v1/me"),
    link.json<Coast>("/v1/coast"),
    link.json<{ regions: Region[] }>("/v1/regions"),
    link.survey(),
  ]);
  return new Desk(link, me, settings, coast, regions);
}

/** Nobody could sign in at a node that is down. */
function seekRefuge({ refuge }: Link) {
  if (refuge) location.assign(refuge);
}

/** Aborted when somebody signs out or in, so that no renewal which was begun before can undo that. */
let tenure = new AbortController();

function endTenure() {
  tenure.abort();
  tenure = new AbortController();
}

function Page({ settings }: { settings: Settings }) {
  const [desk, setDesk] = useState<Desk>();
  const [problem, setProblem] = useState("");
  const [signingOut, setSigningOut] = useState(owedSignOuts().length > 0);
  const noteSignOuts = () => setSigningOut(owedSignOuts().length > 0);
  const complain = (error: unknown) => setProblem(describeError(error));

  function leave(from: Desk, reason = "") {
    from.link.onRejected = () => {};
    from.close();
    sessionStorage.removeItem(tokenKey);
    setProblem(reason);
    setDesk(undefined);
  }

  async function signOut(from: Desk) {
    endTenure();
    leave(from);
    from.locker.empty();
    history.replaceState(null, "", "/");
    if (from.me.subject) {
      setSigningOut(true);
      await endSignIn(from.link).then(noteSignOuts);
    }
    seekRefuge(from.link);
  }

  async function enter(typed: string, former?: Desk, { signal } = tenure) {
    const token = readToken(typed);
    const opened = await openDesk(new Link(token), settings);
    if (signal.aborted) return opened.close();
    endTenure();
    opened.link.onRejected = (refusal) => {
      leave(opened, describeError(refusal));
      seekRefuge(opened.link);
    };
    if (former) {
      opened.logbook.takeOver(former.logbook);
      leave(former);
    }
    sessionStorage.setItem(tokenKey, token);
    setDesk(opened);
    return opened;
  }

  async function renew(former: Desk) {
    const begunIn = tenure;
    const token = await renewSignIn(begunIn.signal);
    const opened = await enter(token, former, begunIn);
    if (opened) renewals.postMessage({ formerId: former.me.id, token });
    await endSignIn(opened ? former.link : new Link(token)).then(noteSignOuts);
  }

  renewals.onmessage = ({ data }) => {
    if (desk && data.formerId === desk.me.id) enter(data.token, desk).catch(complain);
  };

  async function resume() {
    const token = (await finishSignIn()) ?? takeToken() ?? sessionStorage.getItem(tokenKey);
    if (token) await enter(token);
  }

  useEffect(() => void resumeSignOuts().then(noteSignOuts), []);
  useEffect(() => void resume().catch(complain), []);

  if (desk) return <Console key={desk.me.id} desk={desk} signOut={() => signOut(desk)} renew={() => renew(desk)} />;
  return (
    <SignIn
      problem={problem}
      signingOut={signingOut}
      withToken={(token) => enter(token).catch(complain)}
      withProvider={settings.sign_in ? () => beginSignIn().catch(complain) : undefined}
    />
  );
}

applyPalette(savedPalette());
if (!passRenewalOn()) {
  const settings = await fetch("/settings.json");
  reach.begin(settings.headers.get("Content-Security-Policy") ?? "");
  render(<Page settings={await settings.json()} />, document.body);
}
