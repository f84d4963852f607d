// For the JavaScript outside sdks/. The packages are those that `sdks/check` installs.

import { createRequire } from "node:module";

const require = createRequire(new URL("../sdks/typescript/", import.meta.url));

export default [require("@eslint/js").configs.recommended, { languageOptions: { globals: { URL: "readonly" } } }];
