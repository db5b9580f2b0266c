// Drives the console of a small network of real processes in headless Chromium, while a replay trades on it.
// VIREO_EXECUTABLE names the program. With VIREO_SCREENSHOT_DIRECTORY, the tests leave pictures there.

/** @import { Page } from "playwright-core" */
/** @import { Overview } from "../assets/api.js" */
import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

const TIMEOUT_MS = 180_000;
const WIDE_SCREEN = { width: 1360, height: 900 };
const NARROW_SCREEN = { width: 360, height: 740 };
const MARKUP = '<img src=x onerror="document.title=1">';

const runProgram = promisify(execFile);
const executable = process.env.VIREO_EXECUTABLE ?? "vireo";
const directory = await mkdtemp(join(tmpdir(), "vireo-console-"));
const browser = await chromium.launch({ executablePath: (await runProgram("which", ["chromium"])).stdout.trim() });
let consoleUrl = "";

/** @param {string} commandLine */
async function runVireo(commandLine) {
  return (await runProgram(executable, commandLine.split(" "), { cwd: directory })).stdout;
}

/**
 * Runs `usePage`, and fails if the page throws, breaks its security policy or requests another origin.
 * @param {{width: number, height: number}} viewport
 * @param {(page: Page) => Promise<void>} usePage
 */
async function withPage(viewport, usePage, url = consoleUrl) {
  const page = await browser.newPage({ viewport });
  /** @type {string[]} */
  const problems = [];
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => /Content Security Policy/.test(message.text()) && problems.push(message.text()));
  page.on("request", (request) => request.url().startsWith(url) || problems.push(request.url()));
  await page.goto(url);
  await usePage(page);
  await page.close();
  assert.deepEqual(problems, []);
}

/**
 * @param {Page} page
 * @param {string} name
 */
async function checkLayout(page, name) {
  const outputDirectory = process.env.VIREO_SCREENSHOT_DIRECTORY;
  if (outputDirectory) await page.screenshot({ path: join(outputDirectory, `${name}.png`), fullPage: true });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), page.viewportSize()?.width);
}

/**
 * @param {Page} page
 * @param {string} query
 */
async function submitQuery(page, query) {
  await page.getByRole("searchbox").fill(query);
  await page.keyboard.press("Enter");
}

before(async () => {
  await runVireo(
    "workload generate workload --rate 30 --seconds 6 --dealers 3 --clients 4 --instruments 5 --challenge-window-ms 5000",
  );
  const output = await runVireo("network up --directory network --workload workload");
  consoleUrl = JSON.parse(await readFile(join(directory, "network/endpoints.json"), "utf8")).console_url;
  assert.ok(output.includes(`Console: ${consoleUrl}`), output);
});

after(async () => {
  await browser.close();
  await runVireo("network down --directory network");
  await rm(directory, { recursive: true });
});

test("show pending claims during a replay, and none after it", () =>
  withPage(WIDE_SCREEN, async (page) => {
    await page.getByText("49 of 49 nodes ready").waitFor();
    await page.getByText("Live", { exact: true }).waitFor();
    const findFigure = (/** @type {string} */ label, /** @type {RegExp} */ hasText) =>
      page.locator(`[data-figure="${label}"] .value`, { hasText });
    const watchClaims = async () => {
      const figures = ["Pending claims", "Throughput", "Block latency", "Free bond"];
      await Promise.all(figures.map((label) => findFigure(label, /[1-9]/).waitFor()));
    };
    await Promise.all([runVireo("replay workload --output output --network network"), watchClaims()]);
    await findFigure("Pending claims", /^0$/).waitFor();
    assert.equal(await page.locator("#throughput .curve").count(), 3);
    await checkLayout(page, "small");
  }));

test("follow a claim from the recent records, and find it by its nullifier and its height", () =>
  withPage(WIDE_SCREEN, async (page) => {
    const detail = page.locator("#detail");
    await page.getByText("Live", { exact: true }).waitFor();
    await page.locator("#records tr", { hasText: "Claim settled" }).first().getByRole("link").first().click();
    await detail.getByText("Claim accepted").waitFor();
    const nullifier = page.url().split("/").at(-1) ?? "";
    const text = await detail.innerText();
    assert.match(text, /Verified: 11 of 16 signatures[\s\S]*deadline_ms\s+\d+[\s\S]*Claim settled/);
    const response = await (await page.request.get(`${consoleUrl}api/nullifiers/${nullifier}`)).text();
    const market = JSON.parse(await readFile(join(directory, "network/market.json"), "utf8"));
    for (const { address } of market.members) {
      assert.match(address.account, /^[0-9a-f]{64}$/);
      assert.ok(!response.includes(address.account), response);
    }
    assert.doesNotMatch(response, /asset|memo|trade_digest/);
    await checkLayout(page, "claim");

    const height = text.match(/Block ([\d,]+)/)?.[1] ?? "";
    await submitQuery(page, height);
    await detail.getByText("record 0", { exact: true }).waitFor();
    assert.equal(await detail.locator("h3").innerText(), `Block ${height}`);
    await submitQuery(page, ` 0x${nullifier.toUpperCase()} `);
    await detail.getByText("Claim settled").waitFor();
    await submitQuery(page, "0".repeat(64));
    await detail.getByText("No record has this nullifier.").waitFor();
    await submitQuery(page, "999,999,999");
    await detail.getByText("no certified block has height 999999999").waitFor();
  }));

test("fit 243 nodes and an open record on a wide and a narrow screen, and keep text as text", async () => {
  for (const viewport of [WIDE_SCREEN, NARROW_SCREEN]) {
    await withPage(viewport, async (page) => {
      await page.getByText("Live", { exact: true }).waitFor();
      /** @type {Overview} */
      const overview = await (await page.request.get(`${consoleUrl}api/overview`)).json();
      const json = {
        ...overview,
        network_id: MARKUP,
        venues: Array.from({ length: 12 }, (_, id) => ({ ...overview.venues[0], id })),
        other_nodes: Array.from({ length: 59 }, () => overview.other_nodes[0]),
      };
      const [record] = overview.records;
      json.disputes = record ? [{ ...record, kind: "claim_rejected", venue_bond_change: -1000 }] : [];
      await page.route("**/api/overview", (route) => route.fulfill({ json }));
      await page.getByText("of 243 nodes ready").waitFor();
      await page.locator("#disputes").getByText("1,000 to the challenger").waitFor();
      assert.equal(await page.locator("[data-node]").count(), 243);

      await submitQuery(page, MARKUP);
      await page.locator("#detail").getByText(MARKUP).waitFor();
      await page.locator("footer").getByText(MARKUP).waitFor();
      assert.equal(await page.locator("img").count(), 1);
      await submitQuery(page, overview.records.find((record) => record.nullifier)?.nullifier ?? "");
      await page.locator("#detail .block").first().waitFor();
      await checkLayout(page, `full-${viewport.width}`);
      await page.getByText("Every node").click();
      assert.equal(await page.locator("#nodes tbody tr").count(), 243);
      assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), viewport.width);
    });
  }
});

test("report a halt and the paused nodes from a console of its own, and then the loss of that console", async (context) => {
  const options = "console --genesis network/genesis.json --addresses network/addresses.json --listen 127.0.0.1:0";
  const server = spawn(executable, options.split(" "), { cwd: directory });
  context.after(() => server.kill());
  const url = String(await once(server.stdout, "data"))
    .replace("Console: ", "")
    .trim();
  const status = await runVireo("network status --directory network");
  const processIds = [...status.matchAll(/^settlement-[0-5] +ready +(\d+)/gm)].map((match) => Number(match[1]));
  const signalNodes = (/** @type {string} */ signal) => processIds.map((id) => process.kill(id, signal));
  await withPage(
    WIDE_SCREEN,
    async (page) => {
      await page.getByText("49 of 49 nodes ready").waitFor();
      signalNodes("SIGSTOP");
      await page.getByText("Halted", { exact: true }).waitFor();
      await page.getByText("Committee settlement has 10 ready nodes, and needs 11.").waitFor();
      await page.locator('[data-node="settlement-5"].unreachable').waitFor();
      await checkLayout(page, "halted");
      signalNodes("SIGCONT");
      await page.getByText("Live", { exact: true }).waitFor();
      await page.getByText("49 of 49 nodes ready").waitFor();
      server.kill();
      await page.getByText("Console unreachable").waitFor();
    },
    url,
  );
});
