// Follows disputes while a replay trades 50 times a second, a venue lies once, and half of the claims are challenged.

/** @import { Page } from "playwright-core" */
/** @import { TestContext } from "node:test" */
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { appendFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import {
  checkLayout,
  directory,
  executable,
  generateWorkload,
  NARROW_SCREEN,
  releaseResources,
  startConsole,
  WIDE_SCREEN,
  withPage,
} from "./support.js";

// The rejection suspends venue 0 for 60 s. Its later disputes then push the rejection away from the end of its stream.
const SCENARIO = `
[[false_claims]]
at_ms = 0
venue = 0
count = 1

[[challenge_floods]]
at_ms = 0
duration_ms = 120000
fraction = 0.5
invalid_per_second = 0
timing = "immediate"
`;
const DEFENCE = /Claim defended.*100 to the venue/;
const REJECTION = /Claim rejected.*1,000 to the challenger/;
/** The bonds of 40 defences, which are twice as many disputes as the list holds. */
const DISPLACING_BOND = 4000;
/** Random keys assign the clients to the two venues, and venue 0 needs some. */
const CLIENT_COUNT = 64;

after(releaseResources);

/**
 * Returns once the replay's network runs in the directory `output`.
 * @param {TestContext} context
 */
async function startReplay(context) {
  await generateWorkload(
    "--rate 50 --seconds 120 --challenge-window-ms 10000 --response-window-ms 10000",
    CLIENT_COUNT,
  );
  await appendFile(join(directory, "workload/scenario.toml"), SCENARIO);
  const replay = spawn(executable, "replay workload --output output".split(" "), { cwd: directory });
  const exit = once(replay, "exit");
  context.after(async () => {
    replay.kill();
    await exit;
  });
  let log = "";
  for await (const chunk of replay.stderr.iterator({ destroyOnReturn: false })) {
    log += chunk;
    if (log.includes("Trading")) break;
  }
  assert.match(log, /Trading/);
  replay.stderr.resume();
}

/**
 * @param {Page} page
 * @param {RegExp} hasText
 */
function findDispute(page, hasText) {
  return page.locator("#disputes tr", { hasText }).first();
}

/**
 * Returns the bond of venue 0 once it is at least `minBond`.
 * @param {Page} page
 * @param {number} minBond
 */
async function waitForBond(page, minBond) {
  const cell = page.locator('#venues td[data-title="Bond"]').first();
  for (let text = "–"; ;) {
    text = await cell.filter({ hasNotText: text }).innerText();
    const bond = Number(text.replaceAll(",", ""));
    if (bond >= minBond) return bond;
  }
}

test("list defences and a rejection with their bonds under load, and the rejection again after a restart", async (context) => {
  await startReplay(context);
  const first = await startConsole(context, "output");
  /** @type {string | null} */
  let rejection = null;
  await withPage(first.url, WIDE_SCREEN, async (page) => {
    await page.goto(first.url + (await findDispute(page, DEFENCE).getByRole("link").first().getAttribute("href")));
    await page.locator("#detail", { hasText: /Claim defended.*Claim settled/ }).waitFor();
    rejection = await findDispute(page, REJECTION).textContent();
    await waitForBond(page, (await waitForBond(page, 0)) + DISPLACING_BOND);
    assert.equal(await findDispute(page, REJECTION).textContent(), rejection);
    await checkLayout(page, "disputes");
  });
  first.server.kill();

  await withPage((await startConsole(context, "output")).url, NARROW_SCREEN, async (page) => {
    assert.equal(await findDispute(page, REJECTION).textContent(), rejection);
    await page.locator("#disputes tbody tr").first().hover();
    await page.locator("#disputes").getByText("Paused").waitFor();
    await findDispute(page, REJECTION).getByRole("link").first().click();
    await page.locator("#detail", { hasText: /Claim accepted.*Claim challenged.*Claim rejected/ }).waitFor();
    await checkLayout(page, "disputes-360");
  });
});
