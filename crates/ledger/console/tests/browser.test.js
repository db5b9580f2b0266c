// Drives the console while a replay trades on the network, and while nodes and the console itself fail.

/** @import { AddressInfo } from "node:net" */
/** @import { Overview } from "../assets/api.js" */
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer, get } from "node:http";
import { join } from "node:path";
import { after, before, test } from "node:test";
import {
  checkLayout,
  directory,
  generateWorkload,
  NARROW_SCREEN,
  pauseNodes,
  recordBadges,
  releaseResources,
  runVireo,
  startConsole,
  submitQuery,
  WIDE_SCREEN,
  withPage,
} from "./support.js";

const MARKUP = '<img src=x onerror="document.title=1">';

let consoleUrl = "";

before(async () => {
  await generateWorkload("--rate 30 --seconds 6 --challenge-window-ms 5000");
  const output = await runVireo("network up --directory network --workload workload --site-count 4");
  consoleUrl = JSON.parse(await readFile(join(directory, "network/endpoints.json"), "utf8")).console_url;
  assert.ok(output.includes(`Console: ${consoleUrl}`), output);
});

after(async () => {
  await runVireo("network down --directory network");
  await releaseResources();
});

test("show pending claims during a replay, and none after it", () =>
  withPage(consoleUrl, WIDE_SCREEN, async (page) => {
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
  withPage(consoleUrl, WIDE_SCREEN, async (page) => {
    const detail = page.locator("#detail");
    await page.getByText("Live", { exact: true }).waitFor();
    await page.locator("#records tr", { hasText: "Claim settled" }).first().getByRole("link").first().click();
    await detail.getByText("Claim accepted").waitFor();
    const nullifier = page.url().split("/").at(-1) ?? "";
    const text = await detail.innerText();
    assert.match(text, /Verified: 11 of 16 signatures[\s\S]*deadline\s+20[\d-]+ [\d:]+ UTC[\s\S]*Claim settled/);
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
    await detail.getByText("Payments are hidden").waitFor();
    await submitQuery(page, ` 0x${nullifier.toUpperCase()} `);
    await detail.getByText("Claim settled").waitFor();
    await submitQuery(page, "0".repeat(64));
    await detail.getByText("No record has this nullifier.").waitFor();
    await submitQuery(page, "999,999,999");
    await detail.getByText("no certified block has height 999999999").waitFor();
  }));

test("fit 243 nodes and an open record on a wide and a narrow screen, and keep text as text", async () => {
  for (const viewport of [WIDE_SCREEN, NARROW_SCREEN]) {
    await withPage(consoleUrl, viewport, async (page) => {
      await page.getByText("Live", { exact: true }).waitFor();
      /** @type {Overview} */
      const overview = await (await page.request.get(`${consoleUrl}api/overview`)).json();
      const json = {
        ...overview,
        network_id: MARKUP,
        height: 123_456_789,
        series: overview.series.map((sample) => ({ ...sample, trades: 12_345 })),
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
      const clippedTexts = await page
        .locator(".value, .status, #venues td, #disputes td, #records td")
        .evaluateAll((elements) =>
          elements.filter((element) => element.scrollWidth > element.clientWidth).map((element) => element.textContent),
        );
      assert.deepEqual(clippedTexts, []);
      await page.getByText("Every node").click();
      assert.equal(await page.locator("#nodes tbody tr").count(), 243);
      assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), viewport.width);
    });
  }
});

test("mark the rows as paused under the keyboard focus, and focus the result of a lookup", () =>
  withPage(consoleUrl, WIDE_SCREEN, async (page) => {
    await page.getByText("Live", { exact: true }).waitFor();
    await page.locator("#records a").first().waitFor();
    await page.getByRole("button", { name: "Look up" }).focus();
    await page.keyboard.press("Tab");
    await page.locator("#records").getByText("Paused").waitFor();
    await page.keyboard.press("Enter");
    await page.locator("#detail:focus .block").first().waitFor();
    await page.locator("#records").getByText("Paused").waitFor({ state: "detached" });
  }));

test("keep searching for a nullifier that has no record yet, also after a failed request", () =>
  withPage(consoleUrl, WIDE_SCREEN, async (page) => {
    const link = page.locator("#records tr", { hasText: "Claim settled" }).first().getByRole("link").first();
    const json = { blocks: [], next_from: null, searched_height: 1, is_final: false };
    // The latest route takes the first request.
    await page.route("**/api/nullifiers/*", (route) => route.abort(), { times: 1 });
    await page.route("**/api/nullifiers/*", (route) => route.fulfill({ json }), { times: 1 });
    await link.click();
    await page.locator("#detail").getByText("Claim settled").waitFor();
  }));

test("report a lost quorum and unread records instead of an empty ledger", () =>
  withPage(consoleUrl, WIDE_SCREEN, async (page) => {
    await page.getByText("49 of 49 nodes ready").waitFor();
    /** @type {Overview} */
    const overview = await (await page.request.get(`${consoleUrl}api/overview`)).json();
    for (const node of overview.settlement.nodes.slice(0, 6)) node.state = "unreachable";
    const json = { ...overview, block_age_ms: 0, is_synchronized: false, records: [], disputes: [] };
    await page.route("**/api/overview", (route) => route.fulfill({ json }));
    await page.locator("#status").getByText("No quorum").waitFor();
    for (const id of ["#records", "#disputes"]) await page.locator(id).getByText("has not read the records").waitFor();
  }));

test("keep updating a tapped table, and name the fields of a proven trade that are not public", () =>
  withPage(
    consoleUrl,
    WIDE_SCREEN,
    async (page) => {
      await page.locator("#records tbody .badge").first().tap();
      /** @type {Overview} */
      const overview = await (await page.request.get(`${consoleUrl}api/overview`)).json();
      const records = overview.records.map((record) => ({ ...record, kind: "claim_rejected" }));
      await page.route("**/api/overview", (route) => route.fulfill({ json: { ...overview, records } }));
      await page.locator("#records").getByText("Claim rejected").first().waitFor();

      const block = await (await page.request.get(`${consoleUrl}api/blocks/1`)).json();
      block.records = [{ ...records[0], kind: "trade_settled", nullifier: null, venue: null }];
      await page.route("**/api/blocks/*", (route) => route.fulfill({ json: block }));
      await submitQuery(page, "1");
      await page.locator("#detail .block").waitFor();
      assert.match(await page.locator("#detail").innerText(), /nullifier\s+not public\s+venue\s+not public/);
    },
    true,
  ));

test("work under the path prefix of a reverse proxy, and explain a damaged link and the proxy's error", async (context) => {
  const prefix = "/tools/vireo/";
  let isUpstreamDown = false;
  const proxy = createServer((request, response) => {
    if (isUpstreamDown || !request.url?.startsWith(prefix)) return response.writeHead(502).end("<h1>Bad Gateway</h1>");
    return get(consoleUrl + request.url.slice(prefix.length), (upstream) =>
      upstream.pipe(response.writeHead(upstream.statusCode ?? 502, upstream.headers)),
    ).on("error", () => response.destroy());
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  context.after(() => proxy.close().closeAllConnections());
  const url = `http://127.0.0.1:${/** @type {AddressInfo} */ (proxy.address()).port}${prefix}`;
  await withPage(url, WIDE_SCREEN, async (page) => {
    await page.getByText("Live", { exact: true }).waitFor();
    await page.locator("#records a").first().click();
    await page.locator("#detail").getByText("Verified").first().waitFor();
    await page.goto(page.url().slice(0, -1));
    await page.getByRole("alert").getByText("names no block or nullifier").waitFor();
    isUpstreamDown = true;
    await submitQuery(page, "1");
    await page.getByRole("alert").getByText("HTTP status 502").waitFor();
  });
});

test("time out on a hung console, and recover with it", async (context) => {
  const { server, url } = await startConsole(context, "network");
  await withPage(url, WIDE_SCREEN, async (page) => {
    await page.getByText("Live", { exact: true }).waitFor();
    server.kill("SIGSTOP");
    await submitQuery(page, "1");
    await page.getByText("Console unreachable").waitFor();
    await page.getByRole("alert").getByText("the console did not answer within").waitFor();
    server.kill("SIGCONT");
    await page.getByText("Live", { exact: true }).waitFor();
  });
});

test("report the fault margin, a halt and the paused nodes from a console of its own, and then the loss of that console", async (context) => {
  const { server, url } = await startConsole(context, "network");
  const status = await runVireo("network status --directory network");
  await withPage(url, WIDE_SCREEN, async (page) => {
    await page.getByText("49 of 49 nodes ready").waitFor();
    await page.getByText("Tolerates 5 more failures").waitFor();
    const resumeFirstNodes = pauseNodes(context, /^settlement-[0-4]$/, status);
    await page.getByText("One more failure of a settlement node halts the ledger.").waitFor();
    await page.getByText("At risk", { exact: true }).waitFor();
    await checkLayout(page, "at-risk");
    const resumeLastNode = pauseNodes(context, /^settlement-5$/, status);
    await page.getByText("Halted", { exact: true }).waitFor();
    await page.getByText("Committee settlement has 10 ready nodes, and needs 11.").waitFor();
    await page.locator('[data-node="settlement-5"].unreachable').waitFor();
    await checkLayout(page, "halted");
    resumeFirstNodes();
    resumeLastNode();
    await page.getByText("Live", { exact: true }).waitFor();
    await page.getByText("49 of 49 nodes ready").waitFor();
    server.kill();
    await page.getByText("Console unreachable").waitFor();
  });
});

test("raise no quorum alarm for a venue whose nodes only lag", () =>
  withPage(consoleUrl, WIDE_SCREEN, async (page) => {
    await page.getByText("49 of 49 nodes ready").waitFor();
    await page.route("**/api/overview", async (route) => {
      /** @type {Overview} */
      const json = await (await route.fetch()).json();
      for (const node of json.venues.flatMap((venue) => venue.decision.nodes)) node.state = "lagging";
      await route.fulfill({ json });
    });
    await page.getByText("Lagging: decision-0-0").waitFor();
    assert.equal(await page.getByText(/No quorum|Committee decision/).count(), 0);
    await page.unrouteAll({ behavior: "wait" });
  }));

test("report in the header that no venue has a quorum", async (context) => {
  const status = await runVireo("network status --directory network");
  await withPage(consoleUrl, WIDE_SCREEN, async (page) => {
    await page.getByText("49 of 49 nodes ready").waitFor();
    const resumeNodes = pauseNodes(context, /^decision-\d-[0-2]$/, status);
    await page.getByText("43 of 49 nodes ready").waitFor();
    assert.equal(await page.locator("#status .badge").innerText(), "No venue");
    await checkLayout(page, "no-venue");
    resumeNodes();
    await page.getByText("49 of 49 nodes ready").waitFor();
  });
});

test("show a paused replica, and the sites on which its gateway then depends", async (context) => {
  const status = await runVireo("network status --directory network");
  await withPage(consoleUrl, WIDE_SCREEN, async (page) => {
    const panel = page.locator("#deployment");
    await panel.getByText("The loss of any one of 4 sites is survived.").waitFor();
    assert.equal(await panel.getByText("Standby").count(), 6);
    const resumeReplica = pauseNodes(context, /^gateway-client-0\.1$/, status);
    await panel
      .locator("tr", { hasText: /gateway-client-0.*Unresponsive/ })
      .getByText("Active")
      .waitFor();
    await panel.getByText("1 of 3 gateways degraded").waitFor();
    await panel.getByText("is not survived: gateway-client-0 keeps 1 of 3 and needs 2.").nth(1).waitFor();
    await checkLayout(page, "degraded");
    resumeReplica();
    await panel.getByText("Survives the loss of a site", { exact: true }).waitFor();
  });
});

test("show the nearer of a claim's deadline and a response's", () =>
  withPage(consoleUrl, WIDE_SCREEN, async (page) => {
    await page.getByText("Live", { exact: true }).waitFor();
    /** @type {Overview} */
    const overview = await (await page.request.get(`${consoleUrl}api/overview`)).json();
    for (const [challenge_deadline_in_ms, expected] of /** @type {const} */ ([
      [3000, /3\s*s\s+until a claim settles/],
      [40_000, /29.8\s*s\s+to answer a challenge/],
    ])) {
      const claims = {
        pending: 1,
        challenged: 1,
        defended: 0,
        challenge_deadline_in_ms,
        response_deadline_in_ms: 29_800,
      };
      const json = { ...overview, claims, height: challenge_deadline_in_ms };
      await page.route("**/api/overview", (route) => route.fulfill({ json }));
      await page.getByText(`Height ${json.height.toLocaleString("en-US")}`).waitFor();
      assert.match(await page.locator('[data-figure="Nearest deadline"]').innerText(), expected);
    }
  }));

test("start with five nodes down without showing Live, explain a lookup in a halt, and repeat it afterwards", async (context) => {
  const status = await runVireo("network status --directory network");
  const resumeFirstNodes = pauseNodes(context, /^settlement-[0-4]$/, status);
  await withPage((await startConsole(context, "network")).url, WIDE_SCREEN, async (page) => {
    const listBadges = await recordBadges(page);
    await page.getByText("At risk", { exact: true }).waitFor();
    assert.ok(!(await listBadges()).includes("Live"), String(await listBadges()));

    const resumeLastNode = pauseNodes(context, /^settlement-5$/, status);
    await page.getByText("Committee settlement has 10 ready nodes").waitFor();
    await page.getByText("Halted", { exact: true }).waitFor();
    const height = (await page.locator("#status").innerText()).match(/Height ([\d,]+)/)?.[1];
    await submitQuery(page, "999999999");
    assert.equal(await page.getByRole("alert").innerText(), `Lookup failed: the ledger is halted at height ${height}`);
    await checkLayout(page, "halted-lookup");

    resumeFirstNodes();
    resumeLastNode();
    await page.getByText("no certified block has height 999999999").waitFor();
    await page.getByText("49 of 49 nodes ready").waitFor();
  });
});

test("show no lost quorum at the end of a halt, while the nodes' states are out of date", () =>
  withPage(consoleUrl, WIDE_SCREEN, async (page) => {
    await page.getByText("49 of 49 nodes ready").waitFor();
    /** @type {Overview} */
    const overview = await (await page.request.get(`${consoleUrl}api/overview`)).json();
    for (const node of overview.settlement.nodes.slice(0, 6)) node.state = "unreachable";
    let json = { ...overview, height: 100, block_age_ms: 9000 };
    await page.route("**/api/overview", (route) => route.fulfill({ json }));
    await page.getByText("Halted", { exact: true }).waitFor();
    for (let count = 0; count < 2; count++) await page.waitForResponse("**/api/overview");

    json = { ...overview, height: 101, block_age_ms: 0 };

    await page.getByText("Height 101").waitFor();
    assert.equal(await page.locator("#status .badge").innerText(), "Connecting");
    assert.equal(await page.getByText("Committee settlement").count(), 0);
  }));

test("explain a lookup while the console is stopped, and repeat it once the console is back", async (context) => {
  const { server, url } = await startConsole(context, "network");
  await withPage(url, WIDE_SCREEN, async (page) => {
    await page.getByText("Live", { exact: true }).waitFor();
    server.kill();
    await page.getByText("Console unreachable").waitFor();
    await submitQuery(page, "1");
    assert.equal(await page.getByRole("alert").innerText(), "Lookup failed: the console is unreachable");
    const opacities = await page
      .locator("main, .explorer, #detail, #figures")
      .evaluateAll((elements) => elements.map((element) => getComputedStyle(element).opacity));
    assert.deepEqual(opacities, ["1", "0.45", "1", "1"]);
    await checkLayout(page, "stopped");

    await startConsole(context, "network", new URL(url).port);

    await page.locator("#detail").getByText("Verified").waitFor();
  });
});

test("go back to the previous view after a repeated and after a malformed lookup", () =>
  withPage(consoleUrl, WIDE_SCREEN, async (page) => {
    for (const query of ["1", "2", "2", "100% wrong"]) await submitQuery(page, query);
    await page.getByRole("alert").getByText('got "100% wrong"').waitFor();
    for (const height of [2, 1]) {
      await page.goBack();
      assert.equal(page.url(), `${consoleUrl}#block/${height}`);
      await page.getByRole("link", { name: `Block ${height}`, exact: true }).waitFor();
    }
  }));
