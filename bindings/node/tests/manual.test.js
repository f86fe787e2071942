// The examples of the manual print what it says, in a directory whose `node_modules` has the package.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdirSync, readFileSync, symlinkSync, writeFileSync } from "node:fs";
import test from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { removeTypes } from "../../browser/tests/support.js";

for (const page of ["nodejs", "orms"]) {
  test(`the examples of ${page}.md run`, async () => {
    const manual = readFileSync(new URL(`../../../docs/reference/${page}.md`, import.meta.url), "utf8");
    const joinBlocks = (pattern) => [...manual.matchAll(pattern)].map(([, block]) => block).join("");
    mkdirSync(page);
    symlinkSync(fileURLToPath(new URL("../node_modules", import.meta.url)), `${page}/node_modules`);
    writeFileSync(`${page}/example.mjs`, await removeTypes(joinBlocks(/^```[jt]s\n(.*?)^```/gms)));
    const { stdout } = await promisify(execFile)(process.execPath, ["example.mjs"], { cwd: page });
    assert.equal(stdout, joinBlocks(/^```text\n(.*?)^```/gms));
  });
}
