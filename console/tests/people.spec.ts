// Signing in, against three real nodes and a real provider. The failures come last.
import { writeFileSync } from "node:fs";
import { expect, type Page, type Route } from "@playwright/test";
import { Cluster } from "./cluster";
import { freshness, list, notices, press, shownMs, tab, test } from "./fixtures";
import { client, reserveProvider } from "./provider";
import { centre, coast, Stage } from "./stage";

let cluster: Cluster;
let stage: Stage;
let provider: Awaited<ReturnType<typeof reserveProvider>>;

test.beforeAll(async () => {
  provider = await reserveProvider();
  cluster = await Cluster.up(coast, (folder) => {
    const client_secret_file = `${folder}/secret`;
    writeFileSync(client_secret_file, `${client.client_secret}\n`);
    const roles = { viewers: ["staff"], operators: ["watch"] };
    return {
      sign_in: { issuer: provider.issuer, client_id: client.client_id, client_secret_file, hours: 0.9, ...roles },
    };
  });
  provider.serve(cluster.manifest.nodes.map(({ url }) => url));
  stage = new Stage(cluster);
  stage.actors.set("1", { ...centre, ve: 1, sites: ["radar-1"] });
});

test.afterAll(async () => {
  stage.stop();
  provider.stop();
  await cluster.stop();
});

async function signIn(page: Page, name: string, address = "") {
  await page.context().route(/^https:/, (route) => route.abort()); // the provider's own page asks for a font
  await page.goto(`${cluster.url}/#${address}`);
  await page.getByRole("button", { name: "Sign in with your account" }).click();
  await page.locator("[name=login]").fill(name);
  await page.locator("[name=password]").fill("any");
  await page.keyboard.press("Enter");
  await page.getByRole("button", { name: "Continue" }).click();
}

async function signInWith(page: Page, token: string) {
  await page.getByLabel("token").fill(token);
  await page.getByRole("button", { name: "Sign in with the token" }).click();
}

const statusOf = async (token: string) => (await cluster.request("/v1/me", token)).status;
const tokenOf = (page: Page) => page.evaluate(() => sessionStorage.getItem("coastpic.token") ?? "");

test("a token signs in, unless it is a site's, and only until it is revoked", async ({ page }) => {
  const { admin_token, site_tokens } = cluster.manifest;
  await page.goto(cluster.url);
  await signInWith(page, "guess");
  await expect(page.getByRole("alert")).toContainText("unknown or revoked");
  await signInWith(page, site_tokens["radar-1"]);
  await expect(page.getByRole("alert")).toContainText("role is site");

  const issued = await cluster.issue({ role: "console", expires_ms: Date.now() + 86_400_000 });
  await signInWith(page, `“${issued.token}”`);
  await expect(freshness(page)).toContainText("Live");
  await page.reload();
  await expect(notices(page)).toContainText("Your token expires at");
  await cluster.request(`/v1/credentials/${issued.id}`, admin_token, "DELETE");
  await expect(page.getByRole("alert")).toContainText("revoked");
});

test("a person's groups give the role, and signing out ends the sign-in", async ({ page }) => {
  await signIn(page, "vic", "at=50.6,-1.1,13");
  await expect(page.getByTestId("me")).toHaveText("vic viewer");
  await expect(page).toHaveURL(`${cluster.url}/#at=50.60000,-1.10000,13.00`);
  const token = await tokenOf(page);
  expect((await cluster.request("/v1/regions", token)).status).toBe(200);
  await page.getByRole("button", { name: "Sign out" }).click();
  await expect.poll(async () => (await cluster.request("/v1/regions", token)).status).toBe(401);
});

test("the next person at a desk is asked who they are, inherits nothing, and is told from a namesake", async ({
  page,
}) => {
  await signIn(page, "ana");
  await press(page, "Waters in view");
  await press(page, "Sign out");
  await signIn(page, "ana.2");
  await expect(page.getByRole("button", { name: "Whole coast", exact: true })).toHaveAttribute("aria-pressed", "true");
  await tab(page, "Zones");
  await press(page, "Draw a zone");
  await page.getByLabel("Name", { exact: true }).fill("Range");
  await page.getByLabel("Corners").fill("50.5 -1.1\n50.5 -1.0\n50.4 -1.0");
  await press(page, "Save the zone");
  await expect(list(page, "Zones")).toContainText("ana (ana.2)");
  expect(await cluster.json("/v1/acts")).toMatchObject({ acts: [{ by: "ana", subject: "ana.2" }] });
});

test("a person in none of the groups is told so", async ({ page }) => {
  await signIn(page, "cook");
  await expect(page.getByRole("alert")).toContainText("has no role in coastpic");
});

test("a code that this tab did not ask for is refused", async ({ page }) => {
  await page.goto(`${cluster.url}/?code=theirs&state=theirs`);
  await expect(page.getByRole("alert")).toContainText("not begun in this tab");
});

test("a renewal that fails leaves the desk at work, and one that succeeds ends the old sign-in", async ({ page }) => {
  await signIn(page, "ana");
  await expect(page.getByTestId("me")).toHaveText("ana operator");
  const first = await tokenOf(page);
  const renew = async () => {
    const asked = page.context().waitForEvent("request", (request) => request.url().includes("code_challenge"));
    const [beside] = await Promise.all([page.waitForEvent("popup"), press(page, "Renew it")]);
    await expect(beside.locator("[name=login]")).toBeVisible();
    return { beside, state: new URL((await asked).url()).searchParams.get("state") };
  };

  const { beside, state } = await renew();
  const refusal = `${cluster.url}/?error=temporarily_unavailable&state=${state}`;
  await beside.evaluate((address) => void setTimeout(() => location.assign(address)), refusal);
  await expect(notices(page)).toContainText("not renewed. The provider says: temporarily_unavailable");
  await expect(freshness(page)).toContainText("Live");

  const otherScreen = await page.context().newPage();
  await cluster.open(otherScreen, "", first);
  const second = (await renew()).beside;
  await second.locator("[name=login]").fill("ana");
  await second.locator("[name=password]").fill("any");
  await second.evaluate(() => void setTimeout(() => document.forms[0].submit()));
  await expect.poll(async () => (await cluster.request("/v1/me", first)).status).toBe(401);
  expect((await cluster.request("/v1/me", await tokenOf(page))).status).toBe(200);
  const renewedMs = Date.now();
  await expect.poll(() => shownMs(page)).toBeGreaterThan(renewedMs + 3000);
  await expect.poll(() => tokenOf(otherScreen)).toBe(await tokenOf(page));
});

test("a renewal that is finished after signing out does not sign the desk in again", async ({ page }) => {
  await signIn(page, "ana");
  const [beside] = await Promise.all([page.waitForEvent("popup"), press(page, "Renew it")]);
  const redeeming = new Promise<Route>((resolve) =>
    page.route("**/v1/sign-in", (route) => (route.request().method() === "POST" ? resolve(route) : route.continue())),
  );
  await beside.locator("[name=login]").fill("ana");
  await beside.locator("[name=password]").fill("any");
  await beside.evaluate(() => void setTimeout(() => document.forms[0].submit()));
  const route = await redeeming;
  const response = await route.fetch();
  const { token } = await response.json();
  await expect.poll(() => statusOf(token)).toBe(200);
  await press(page, "Sign out");
  await route.fulfill({ response });
  await expect.poll(() => statusOf(token)).toBe(401);
  expect(await tokenOf(page)).toBe("");
  await expect(page.getByRole("button", { name: "Sign in with your account" })).toBeVisible();
});

test("signing out closes a renewal's window", async ({ page }) => {
  await signIn(page, "ana");
  const [beside] = await Promise.all([page.waitForEvent("popup"), press(page, "Renew it")]);
  await expect(beside.locator("[name=login]")).toBeVisible();
  await press(page, "Sign out");
  await expect.poll(() => beside.isClosed()).toBe(true);
});

test("a sign-out that the cluster has not taken is told, and is sent until it has, even over a reload", async ({
  page,
}) => {
  await signIn(page, "ana");
  await expect(page.getByTestId("me")).toHaveText("ana operator");
  const token = await tokenOf(page);
  await page.route("**/v1/sign-in", (route) => route.abort());
  await press(page, "Sign out");
  await expect(page.getByRole("status")).toContainText("has not confirmed the sign-out");
  await page.reload();
  await expect(page.getByRole("status")).toContainText("has not confirmed the sign-out");
  await page.unroute("**/v1/sign-in");
  await expect.poll(() => statusOf(token)).toBe(401);
  await expect(page.getByRole("status")).toBeHidden();
});

test("a sign-in outlives its node and the provider, and the console says that the node is down", async ({ page }) => {
  await signIn(page, "ana");
  await expect(page.getByTestId("me")).toHaveText("ana operator");
  provider.stop();
  cluster.signal("n1", "SIGKILL");
  const killedMs = Date.now();
  await expect(notices(page)).toContainText("Node n1 is down");
  await expect.poll(() => shownMs(page)).toBeGreaterThan(killedMs + 5000);
  await expect(freshness(page)).toContainText("Live");
  expect(await (await cluster.request("/v1/me", await tokenOf(page))).json()).toMatchObject({ name: "ana" });
  await press(page, "Sign out");
  await expect(page).toHaveURL(({ origin }) => origin !== cluster.manifest.nodes[0].url);
  await expect(page.getByRole("button", { name: "Sign in with your account" })).toBeVisible();
});
