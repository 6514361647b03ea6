// Runs `maskstore dev`. The binaries maskstore and maskstore-harness must be on PATH.

import { type ChildProcess, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

export interface CommandResult {
  exitCode: number | null;
  stdout: string;
  stderr: string;
}

export async function waitUntil(description: string, condition: () => boolean | Promise<boolean>): Promise<void> {
  const deadline = Date.now() + 60_000;
  while (!(await condition())) {
    if (Date.now() > deadline) {
      throw new Error(`timed out waiting until ${description}`);
    }
    await sleep(50);
  }
}

function isRunning(processId: number): boolean {
  try {
    return process.kill(processId, 0);
  } catch {
    return false;
  }
}

export class Cluster {
  readonly directory: string = mkdtempSync(join(tmpdir(), "maskstore-fhir-"));
  gatewayUrl = "";
  readonly #children: ChildProcess[] = [];

  getPath(...segments: string[]): string {
    return join(this.directory, "cluster", ...segments);
  }

  async start(): Promise<void> {
    const dev = spawn("maskstore", ["dev", "--dir", this.getPath(), "--base-port", "0"], { stdio: ["ignore", "pipe", "inherit"] });
    this.#children.push(dev);
    for await (const line of createInterface({ input: dev.stdout })) {
      const match = /^ready: .* gateway (\S+);/.exec(line);
      if (match) {
        this.gatewayUrl = match[1];
        return;
      }
    }
    throw new Error("maskstore dev exited before it was ready");
  }

  async stop(): Promise<void> {
    const running = this.#children.filter((child) => child.kill());
    await Promise.all(running.map((child) => once(child, "exit")));
    rmSync(this.directory, { recursive: true });
  }

  /** Runs maskstore with the configuration of role. */
  runCommand(role: "client" | "gateway", ...commandArguments: string[]): CommandResult {
    const env = { ...process.env, MASKSTORE_CONFIG: this.getPath(`${role}.toml`) };
    const { status, stdout, stderr } = spawnSync("maskstore", commandArguments, { env, encoding: "utf8" });
    return { exitCode: status, stdout, stderr };
  }

  async stopServer(serverId: string): Promise<void> {
    const processId = Number(readFileSync(this.getPath("servers", serverId, "pid"), "utf8"));
    process.kill(processId);
    await waitUntil(`${serverId} has exited`, () => !isRunning(processId));
  }

  /** The replacement answers every read with forgedValue, correctly encrypted and newer than every real version. */
  async replaceWithForger(serverId: string, forgedValue: string): Promise<void> {
    await this.stopServer(serverId);
    const configPath = this.getPath("servers", serverId, "server.toml");
    const flags = ["--config", configPath, "--secrets", this.getPath("client.toml"), "--forged-value", forgedValue];
    this.#children.push(spawn("maskstore-harness", ["server", "--behavior", "forge", ...flags], { stdio: "ignore" }));
  }
}
