# shellcheck shell=sh
cat >package.json <<'END'
{
  "name": "web",
  "private": true,
  "type": "module",
  "dependencies": {
    "@emotion/react": "11.14.0",
    "@emotion/styled": "11.14.0",
    "@mui/material": "6.4.8",
    "@testing-library/dom": "10.4.0",
    "@testing-library/react": "16.2.0",
    "@types/react": "19.0.12",
    "@types/react-dom": "19.0.4",
    "date-fns": "4.1.0",
    "eslint": "9.24.0",
    "jsdom": "26.0.0",
    "next": "15.2.4",
    "react": "19.0.0",
    "react-dom": "19.0.0",
    "rxjs": "7.8.2",
    "typescript": "5.8.3",
    "typescript-eslint": "8.29.0",
    "vite": "6.2.5",
    "vitest": "3.1.1"
  }
}
END
# The date pins what these depend on. Installing them once fills the cache for `npm ci --offline`.
npm install --before 2025-04-15 --ignore-scripts --no-audit --no-fund
npm ci --ignore-scripts --no-audit --no-fund
rm -r node_modules
