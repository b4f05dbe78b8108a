import { useState } from "preact/hooks";

export function SignIn(props: {
  problem: string;
  signingOut: boolean;
  withToken: (token: string) => void;
  withProvider?: () => void;
}) {
  const [token, setToken] = useState("");
  const submit = (event: Event) => {
    event.preventDefault();
    props.withToken(token.trim());
  };
  return (
    <form class="sign-in" onSubmit={submit}>
      <img src="/icon.svg" alt="" width="44" height="44" />
      <h1>coastpic</h1>
      <p class="faint">One picture of the coast, and how far to trust it.</p>
      {props.withProvider && (
        <button type="button" class="primary provider" onClick={props.withProvider}>
          Sign in with your account
        </button>
      )}
      <label>
        {props.withProvider ? "Or a token" : "Token"}
        <input
          type="password"
          required
          autocomplete="current-password"
          value={token}
          onInput={(event) => setToken(event.currentTarget.value)}
        />
      </label>
      <button type="submit" class={props.withProvider ? "outlined" : "primary"}>
        Sign in with the token
      </button>
      {props.signingOut && (
        <p role="status">The cluster has not confirmed the sign-out yet. Leave this tab open until it has.</p>
      )}
      {props.problem && <p role="alert">{props.problem}</p>}
    </form>
  );
}
