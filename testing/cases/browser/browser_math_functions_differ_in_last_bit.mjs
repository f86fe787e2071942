import { checkResult, createVolume, isEqual, openTab, stopBrowser } from "./support_browser.mjs";

const names = ["sqrt", "ln", "log2", "log10", "exp", "sin", "cos", "tan", "atan", "sinh", "cosh", "tanh", "asinh"];
const expressions = [...names.map((name) => `${name}(x)`), "pow(x, 1.7)", "asin(x / 10)", "acos(x / 10)", "acosh(1 + x)", "atanh(x / 10)"];
const volume = createVolume(`CREATE TABLE result AS WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 20000)
  SELECT x, ${expressions.map((expression, index) => `${expression} AS result_${index}`)} FROM (SELECT n / 2001.0 AS x FROM series)`);
const tab = await openTab(volume);
for (const [index, expression] of expressions.entries()) {
  const rows = await tab.readRows(`SELECT count(*) FROM result WHERE ${expression} IS NOT result_${index}`);
  checkResult(`${index === 0 ? "control: " : ""}differing results of ${expression}`, isEqual(rows, [[0]]), rows);
}
await stopBrowser();
