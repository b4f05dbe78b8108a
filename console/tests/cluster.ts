import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { expect, type Page } from "@playwright/test";
import type { Region, Track } from "../src/cluster/messages";

interface Manifest {
  nodes: { name: string; url: string; pid: number }[];
  console_token: string;
  operator_token: string;
  admin_token: string;
  site_tokens: Record<string, string>;
}

export interface Picture {
  region: string;
  time_ms: number;
  tracks: Track[];
}

const startWithinMs = 170_000;

export const program = join(import.meta.dirname, "../../bin/coastpic");

function readIn(folder: string, file: string): string {
  const nodes = readdirSync(folder).find((name) => name.startsWith("coastpic-")) ?? "";
  return readFileSync(join(folder, nodes, file), "utf8");
}

/** Three real nodes. */
export class Cluster {
  private readonly killed = new Set<string>();

  private constructor(
    private readonly parent: ChildProcess,
    private readonly folder: string,
    readonly manifest: Manifest,
  ) {}

  /** Under a simulated coast, as `make run` starts them. */
  static demo(scenario: string): Promise<Cluster> {
    return Cluster.start((folder) => ["demo", "--scenario", scenario, "--in", folder]);
  }

  /** With no reports but those that the test sends. The settings may name files that they write in the folder. */
  static up(coast: object, settings = (_folder: string): object => ({}), flags: string[] = []): Promise<Cluster> {
    return Cluster.start((folder) => {
      const [coastFile, settingsFile] = [join(folder, "coast.json"), join(folder, "settings.json")];
      writeFileSync(coastFile, JSON.stringify(coast));
      writeFileSync(settingsFile, JSON.stringify(settings(folder)));
      return ["up", "--coast", coastFile, "--settings", settingsFile, "--dir", join(folder, "coastpic-up"), ...flags];
    });
  }

  private static async start(command: (folder: string) => string[]): Promise<Cluster> {
    const folder = mkdtempSync(join(tmpdir(), "coastpic-console-"));
    const parent = spawn(program, command(folder), { stdio: ["ignore", "pipe", "inherit"] });
    process.once("exit", () => parent.kill());
    const read = (file: string) => readIn(folder, file);
    await once(parent.stdout, "data", { signal: AbortSignal.timeout(startWithinMs) }).catch(() => {
      const logs = ["n1", "n2", "n3"].map((node) => read(`${node}/node.log`).slice(-3000));
      throw new Error(`the cluster did not start:\n${logs.join("\n")}`);
    });
    return new Cluster(parent, folder, JSON.parse(read("cluster.json")));
  }

  async stop() {
    this.parent.kill();
    await once(this.parent, "exit");
    rmSync(this.folder, { recursive: true, force: true });
  }

  /** The first node that has not been killed. */
  get url(): string {
    return this.manifest.nodes.filter(({ name }) => !this.killed.has(name))[0].url;
  }

  signal(name: string, signal: NodeJS.Signals) {
    const node = this.manifest.nodes.find((candidate) => candidate.name === name);
    if (!node) throw new Error(`there is no node ${name}`);
    try {
      process.kill(node.pid, signal);
    } catch (cause) {
      throw new Error(`${name} has ended:\n${readIn(this.folder, `${name}/node.log`).slice(-3000)}`, { cause });
    }
    if (signal === "SIGKILL") this.killed.add(name);
  }

  request(path: string, token = this.manifest.console_token, method = "GET", body?: unknown): Promise<Response> {
    const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/json" };
    return fetch(this.url + path, { method, headers, body: JSON.stringify(body) });
  }

  async issue(wanted: object): Promise<{ id: string; token: string }> {
    return (await this.request("/v1/credentials", this.manifest.admin_token, "POST", wanted)).json();
  }

  async json<T>(path: string): Promise<T> {
    let answer: unknown;
    await expect(async () => {
      const response = await this.request(path);
      answer = await response.json();
      expect(response.status, JSON.stringify(answer)).toBe(200);
    }).toPass({ timeout: 60_000 });
    return answer as T;
  }

  async pictures(time: number | "latest" = "latest", query = ""): Promise<Picture[]> {
    const { regions } = await this.json<{ regions: Region[] }>("/v1/regions");
    return Promise.all(regions.map(({ id }) => this.json<Picture>(`/v1/regions/${id}/pictures/${time}${query}`)));
  }

  async tracks(): Promise<Track[]> {
    return (await this.pictures()).flatMap(({ tracks }) => tracks);
  }

  /** Opens the console, signed in, and waits for its first picture. */
  async open(page: Page, address = "", token = this.manifest.console_token) {
    await page.goto(`${this.url}/#token=${token}&${address}`);
    await expect(page.getByTestId("tally")).toHaveText(/^[1-9]/);
  }
}
