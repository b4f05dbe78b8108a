import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { expect, type Page } from "@playwright/test";
import type { Region, Track } from "../src/cluster/messages";

interface Manifest {
  nodes: { name: string; url: string; pid: number }[];
  console_token: string;
  admin_token: string;
  site_tokens: Record<string, string>;
}

export interface Picture {
  region: string;
  time_ms: number;
  tracks: Track[];
}

const startWithinMs = 170_000;

/** Three real nodes under a simulated coast, as `make run` starts them. */
export class Cluster {
  private constructor(
    private readonly demo: ChildProcess,
    private readonly folder: string,
    readonly manifest: Manifest,
  ) {}

  static async start(scenario: string): Promise<Cluster> {
    const folder = mkdtempSync(join(tmpdir(), "coastpic-console-"));
    const program = join(import.meta.dirname, "../../bin/coastpic");
    const demo = spawn(program, ["demo", "--scenario", scenario, "--in", folder], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    process.once("exit", () => demo.kill());
    const read = (file: string) => readFileSync(join(folder, readdirSync(folder)[0], file), "utf8");
    await once(demo.stdout, "data", { signal: AbortSignal.timeout(startWithinMs) }).catch(() => {
      const logs = ["n1", "n2", "n3"].map((node) => read(`${node}/node.log`).slice(-3000));
      throw new Error(`the cluster did not start:\n${logs.join("\n")}`);
    });
    return new Cluster(demo, folder, JSON.parse(read("cluster.json")));
  }

  async stop() {
    this.demo.kill();
    await once(this.demo, "exit");
    rmSync(this.folder, { recursive: true, force: true });
  }

  get url(): string {
    return this.manifest.nodes[0].url;
  }

  signal(name: string, signal: NodeJS.Signals) {
    const node = this.manifest.nodes.find((candidate) => candidate.name === name);
    if (!node) throw new Error(`there is no node ${name}`);
    process.kill(node.pid, signal);
  }

  request(path: string, token = this.manifest.console_token, method = "GET", body?: unknown): Promise<Response> {
    const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/json" };
    return fetch(this.url + path, { method, headers, body: JSON.stringify(body) });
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
  async open(page: Page, address = "") {
    await page.goto(`${this.url}/#token=${this.manifest.console_token}&${address}`);
    await expect(page.getByTestId("tally")).toHaveText(/^[1-9]/);
  }
}
