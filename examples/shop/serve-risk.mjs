import { serve } from "tidewater";

import { risk } from "./risk.mjs";

await serve(risk);
