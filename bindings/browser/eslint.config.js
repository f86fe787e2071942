// Runs in `bindings`, so that it also covers the tests of Node.js and the SQLite extension, and in `testing`.

import js from "@eslint/js";
import globals from "globals";

export default [
  { ignores: ["browser/wasm", "*/target"] },
  js.configs.recommended,
  { files: ["browser/**", "node/tests/react-page.js"], languageOptions: { globals: globals.browser } },
  { files: ["browser/example/serve.js", "browser/js/node/**", "browser/number-functions.js", "node/**", "promises/**", "*/tests/**"], languageOptions: { globals: globals.node } },
  // The functions that tests evaluate in a tab use its global replica.
  { files: ["browser/tests/**"], languageOptions: { globals: { replica: "readonly" } } },
  {
    files: ["cases/**"],
    languageOptions: { globals: { ...globals.browser, ...globals.node, replica: "readonly" } },
  },
];
