# shellcheck shell=sh
npm install --prefix "$PROJECTS/downloads/pnpm" --ignore-scripts --no-audit --no-fund pnpm@9.15.9
cp "$PROJECTS"/npmbare/package*.json .
# Installing once fills pnpm's store.
pnpm import
pnpm install --frozen-lockfile --ignore-scripts
rm -r node_modules package-lock.json
