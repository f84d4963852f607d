// For the JavaScript outside sdks/. The packages are those that `sdks/check` installs.

import { createRequire } from "node:module";

const require = createRequire(new URL("../sdks/typescript/", import.meta.url));

const { browser, node } = require("globals");

export default [
  require("@eslint/js").configs.recommended,
  { languageOptions: { globals: { URL: "readonly" } } },
  { files: ["**/console/**/*.js"], languageOptions: { globals: browser } },
  { files: ["**/console/test/*.js"], languageOptions: { globals: node } },
];
