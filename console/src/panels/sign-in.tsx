import { useState } from "preact/hooks";

export function SignIn({ problem, signIn }: { problem: string; signIn: (token: string) => void }) {
  const [token, setToken] = useState("");
  const submit = (event: Event) => {
    event.preventDefault();
    signIn(token.trim());
  };
  return (
    <form class="sign-in" onSubmit={submit}>
      <img src="/icon.svg" alt="" width="44" height="44" />
      <h1>coastpic</h1>
      <p class="faint">One picture of the coast, and how far to trust it.</p>
      <label>
        Console token
        <input
          type="password"
          required
          autocomplete="current-password"
          value={token}
          onInput={(event) => setToken(event.currentTarget.value)}
        />
      </label>
      <button type="submit" class="primary">
        Sign in
      </button>
      {problem && <p role="alert">{problem}</p>}
    </form>
  );
}
