// An operator's browser, and words for what it shows.

import assert from "node:assert/strict";

import puppeteer from "puppeteer-core";

import { eventually } from "./cluster.js";

export class Console {
  #mishaps = [];

  static async launch() {
    const browser = await puppeteer.launch({
      executablePath: process.env.BROWSER,
      args: ["--no-sandbox", "--no-proxy-server"],
      // The browser does not know the cluster's authority. `Cluster.get` checks the certificate.
      acceptInsecureCerts: true,
    });
    const tab = new Console(browser, await browser.newPage());
    await tab.resize(1440);
    return tab;
  }

  constructor(browser, page) {
    Object.assign(this, { browser, page });
    page.on("pageerror", (error) => this.#mishaps.push(error.message));
    page.on("console", (line) => line.text().includes("Content Security Policy") && this.#mishaps.push(line.text()));
    page.on("request", (it) => /^(data:|https?:\/\/127\.)/.test(it.url()) || this.#mishaps.push(`fetched ${it.url()}`));
  }

  assertNoMishap = () => assert.deepEqual(this.#mishaps.splice(0), []);

  resize = (width) => this.page.setViewport({ width, height: 900 });

  all = (selector) => this.page.$$eval(selector, (found) => found.map((it) => it.dataset.shard ?? it.textContent));

  /** Waits until some element's visible text matches. A table's cells are parted by single spaces. */
  async shows(selector, pattern) {
    let texts;
    const find = async () => {
      texts = await this.page.$$eval(selector, (found) => found.map((it) => it.innerText.replace(/\s+/g, " ").trim()));
      return texts.map((text) => pattern.exec(text)).find(Boolean);
    };
    return eventually(`${selector} shows ${pattern}`, find).catch((cause) => {
      throw new Error(`${selector} shows ${JSON.stringify(texts)}`, { cause });
    });
  }

  async signIn(token) {
    await this.page.waitForSelector("#token:focus");
    await this.page.keyboard.sendCharacter(token);
    await Promise.all([this.page.waitForNavigation(), this.page.keyboard.press("Enter")]);
  }

  async enter(ingress, token) {
    await this.page.goto(`${ingress}/console`);
    if (await this.page.$("#sign-in:not([hidden])")) await this.signIn(token);
  }

  /** Goes to a page of the console, as a link does. */
  async open(name, query = {}) {
    await this.page.evaluate(
      (hash) =>
        new Promise((resolve) => {
          history.replaceState(null, "", "#");
          addEventListener("hashchange", () => resolve(), { once: true });
          location.hash = hash;
        }),
      `#/${name}?${new URLSearchParams(query)}`,
    );
  }

  async find(id) {
    await this.page.keyboard.press("/");
    await this.page.keyboard.sendCharacter(id);
    const heading = await this.page.$("h1");
    await this.page.keyboard.press("Enter");
    await this.page.waitForFunction((old) => !old.isConnected, {}, heading);
  }

  /** A click by coordinates would miss whenever an alert moved the page at that moment. */
  async click(selector) {
    await this.page.waitForSelector(selector, { visible: true, timeout: 120_000 });
    await this.page.$eval(selector, (element) => element.click());
  }

  fill = (selector, text) => this.page.$eval(selector, (field, value) => (field.value = value), text);

  async tabTo(selector) {
    await this.page.waitForSelector(selector, { visible: true });
    for (let presses = 0; presses < 200; presses++) {
      if (await this.page.$(`${selector}:focus`)) return;
      await this.page.keyboard.press("Tab");
    }
    assert.fail(`the keyboard does not reach ${selector}`);
  }

  /** What is cut off, and the drawings' labels that overprint each other. */
  layoutFaults = () =>
    this.page.evaluate(() => {
      const holders = [document.documentElement, ...document.querySelectorAll("header, section, li, dialog, td")];
      const faults = holders
        .filter((it) => it.scrollWidth > it.clientWidth + 1)
        .map((it) => `cut off: ${it.innerText}`);
      const labels = [...document.querySelectorAll("svg text")].map((it) => [
        it.textContent,
        it.getBoundingClientRect(),
      ]);
      const overlap = (a, b) =>
        Math.min(a.right, b.right) - Math.max(a.left, b.left) > 1 &&
        Math.min(a.bottom, b.bottom) - Math.max(a.top, b.top) > 4;
      labels.forEach(([text, box], index) => {
        const others = labels.slice(index + 1).filter(([, other]) => overlap(box, other));
        faults.push(...others.map(([other]) => `${text} overprints ${other}`));
      });
      return faults;
    });

  /** Checks the page as `show` leaves it, in a phone's window and in a small laptop's. */
  async assertFits(name, show) {
    for (const width of [390, 1024, 1440]) {
      await this.resize(width);
      await show();
      const folder = process.env.SCREENSHOTS;
      if (folder) await this.page.screenshot({ path: `${folder}/${name}-${width}.png`, fullPage: true });
      assert.deepEqual(await this.layoutFaults(), [], `${name}, at ${width} px`);
    }
  }
}
