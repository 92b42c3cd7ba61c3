# shellcheck shell=sh
cp "$PROJECTS"/webbare/package*.json .
npm ci --offline --ignore-scripts --no-audit --no-fund
mkdir src
cp -r node_modules/rxjs/src/internal src/streams
for number in 1 2 3 4; do
    cat >"src/Counter$number.tsx" <<END
import { Button, Stack, Typography } from "@mui/material";
import { useState } from "react";

export function Counter() {
  const [count, setCount] = useState($number);
  return <Stack><Typography role="status">{count}</Typography><Button onClick={() => setCount(count + 1)}>More</Button></Stack>;
}
END
    cat >"src/Counter$number.test.tsx" <<END
import { fireEvent, render, screen } from "@testing-library/react";
import { expect, test } from "vitest";
import { Counter } from "./Counter$number";

test("it counts on from $number", () => {
  render(<Counter />);
  fireEvent.click(screen.getByRole("button"));
  expect(screen.getByRole("status").textContent).toBe("$((number + 1))");
});
END
done
cat >tsconfig.json <<'END'
{
  "compilerOptions": { "jsx": "react-jsx", "module": "preserve", "target": "es2022", "strict": true, "skipLibCheck": true, "noEmit": true },
  "include": ["src/*.tsx"]
}
END
echo 'export default { test: { environment: "jsdom" } };' >vitest.config.js
cat >eslint.config.js <<'END'
import typescript from "typescript-eslint";
const rules = Object.assign({}, ...typescript.configs.recommended.map((it) => it.rules));
const warnings = Object.keys(rules).filter((rule) => rules[rule] !== "off").map((rule) => [rule, "warn"]);
export default [...typescript.configs.recommended, { rules: Object.fromEntries(warnings) }];
END
