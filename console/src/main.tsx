import { render } from "preact";
import { useEffect, useState } from "preact/hooks";
import { takeToken } from "./address";
import { applyPalette, savedPalette } from "./chart/palette";
import { Link, Refusal } from "./cluster/link";
import type { Coast, Region } from "./cluster/messages";
import { Desk } from "./desk";
import { Console } from "./panels/console";
import { SignIn } from "./panels/sign-in";
import "./style/palettes.css";
import "./style/controls.css";
import "./style/layout.css";
import "./style/panels.css";

// The token is kept for this tab alone, and is forgotten when the tab closes.
const tokenKey = "coastpic.token";

async function openDesk(link: Link): Promise<Desk> {
  const [coast, { regions }] = await Promise.all([
    link.json<Coast>("/v1/coast"),
    link.json<{ regions: Region[] }>("/v1/regions"),
    link.survey(),
  ]);
  return new Desk(link, coast, regions);
}

function describe(error: unknown): string {
  if (!(error instanceof Refusal)) return "This node does not answer. Try again, or open another node’s address.";
  return `${error.message[0].toUpperCase()}${error.message.slice(1)}.`;
}

function Page() {
  const [desk, setDesk] = useState<Desk>();
  const [problem, setProblem] = useState("");

  function signOut(from: Desk, reason: string) {
    from.close();
    sessionStorage.removeItem(tokenKey);
    setProblem(reason);
    setDesk(undefined);
  }

  async function signIn(token: string) {
    const link = new Link(token);
    try {
      const opened = await openDesk(link);
      link.onRejected = () => signOut(opened, "Your token has been revoked. Ask the administrator for a new one.");
      sessionStorage.setItem(tokenKey, token);
      setDesk(opened);
    } catch (error) {
      setProblem(describe(error));
    }
  }

  useEffect(() => {
    const token = takeToken() ?? sessionStorage.getItem(tokenKey);
    if (token) signIn(token);
  }, []);

  return desk ? (
    <Console desk={desk} signOut={() => signOut(desk, "")} />
  ) : (
    <SignIn problem={problem} signIn={signIn} />
  );
}

applyPalette(savedPalette());
render(<Page />, document.body);
