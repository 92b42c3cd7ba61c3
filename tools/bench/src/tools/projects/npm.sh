# shellcheck shell=sh
cp "$PROJECTS"/npmbare/package*.json .
npm ci --offline --ignore-scripts --no-audit --no-fund
cp -r node_modules/express/lib src
cat >eslint.config.js <<'END'
const { rules } = require("@eslint/js").configs.recommended;
const warnings = Object.fromEntries(Object.keys(rules).map((rule) => [rule, "warn"]));
module.exports = [{ languageOptions: { sourceType: "commonjs" }, rules: warnings }];
END
