// Gives a test file a temporary directory for real processes, and headless Chromium.
// VIREO_EXECUTABLE names the program. With VIREO_SCREENSHOT_DIRECTORY, the tests leave pictures there.

/** @import { Page } from "playwright-core" */
/** @import { TestContext } from "node:test" */
import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

const TIMEOUT_MS = 180_000;
export const WIDE_SCREEN = { width: 1360, height: 900 };
export const NARROW_SCREEN = { width: 360, height: 740 };

const runProgram = promisify(execFile);
export const executable = process.env.VIREO_EXECUTABLE ?? "vireo";
export const directory = await mkdtemp(join(tmpdir(), "vireo-console-"));
const browser = await chromium.launch({ executablePath: (await runProgram("which", ["chromium"])).stdout.trim() });

/** @param {string} commandLine */
export async function runVireo(commandLine) {
  return (await runProgram(executable, commandLine.split(" "), { cwd: directory })).stdout;
}

/**
 * Runs `usePage`, and fails if the page throws, breaks its security policy or requests another origin.
 * @param {{width: number, height: number}} viewport
 * @param {(page: Page) => Promise<void>} usePage
 * @param {string} url
 */
export async function withPage(url, viewport, usePage, hasTouch = false) {
  const page = await browser.newPage({ viewport, hasTouch, isMobile: hasTouch });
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
export async function checkLayout(page, name) {
  const outputDirectory = process.env.VIREO_SCREENSHOT_DIRECTORY;
  if (outputDirectory) await page.screenshot({ path: join(outputDirectory, `${name}.png`), fullPage: true });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), page.viewportSize()?.width);
}

/**
 * @param {Page} page
 * @param {string} query
 */
export async function submitQuery(page, query) {
  await page.getByRole("searchbox").fill(query);
  await page.keyboard.press("Enter");
}

/** @param {string} options */
export function generateWorkload(options, clientCount = 4) {
  return runVireo(`workload generate workload --dealers 3 --clients ${clientCount} --instruments 5 ${options}`);
}

export async function releaseResources() {
  await browser.close();
  await rm(directory, { recursive: true });
}

/**
 * Starts a console in a process of its own, which ends with the test.
 * @param {TestContext} context
 * @param {string} networkDirectory
 */
export async function startConsole(context, networkDirectory, port = "0") {
  const options = `console --genesis ${networkDirectory}/genesis.json --addresses ${networkDirectory}/addresses.json --listen 127.0.0.1:${port}`;
  const server = spawn(executable, options.split(" "), { cwd: directory });
  context.after(() => server.kill("SIGKILL"));
  const url = String(await once(server.stdout, "data"))
    .replace("Console: ", "")
    .trim();
  return { server, url };
}

/**
 * Returns a function that lists each text that the header's badge has had since this call.
 * @param {Page} page
 */
export async function recordBadges(page) {
  const texts = await page.evaluateHandle(() => {
    const texts = new Set();
    const addText = () => texts.add(document.querySelector("#status .badge")?.textContent);
    addText();
    new MutationObserver(addText).observe(document.body, { childList: true, subtree: true });
    return texts;
  });
  return () => texts.evaluate((texts) => [...texts].filter(Boolean));
}

/**
 * Pauses each node whose name matches `pattern`, and returns a function that resumes them.
 * @param {TestContext} context
 * @param {RegExp} pattern
 * @param {string} status The output of `vireo network status`.
 */
export function pauseNodes(context, pattern, status) {
  const rows = status.split("\n").map((line) => line.split(/ +/));
  const processIds = rows.filter(([name]) => pattern.test(name ?? "")).map((row) => Number(row[2]));
  assert.ok(processIds.length > 0 && processIds.every((id) => id > 1), status);
  const signalNodes = (/** @type {string} */ signal) => processIds.map((id) => process.kill(id, signal));
  const resumeNodes = () => signalNodes("SIGCONT");
  context.after(resumeNodes);
  signalNodes("SIGSTOP");
  return resumeNodes;
}
