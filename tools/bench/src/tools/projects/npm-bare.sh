# shellcheck shell=sh
cat >package.json <<'END'
{
  "name": "sample",
  "private": true,
  "dependencies": {
    "@eslint/js": "9.24.0",
    "eslint": "9.24.0",
    "express": "4.21.2",
    "lodash": "4.17.21",
    "rxjs": "7.8.2",
    "typescript": "5.8.3"
  }
}
END
# The date pins what these depend on. Installing them once fills the cache for `npm ci --offline`.
npm install --before 2025-04-15 --ignore-scripts --no-audit --no-fund
npm ci --ignore-scripts --no-audit --no-fund
rm -r node_modules
