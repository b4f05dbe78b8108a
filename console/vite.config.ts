import { defineConfig } from "vite";

// `npm run dev` serves the page with hot reloading, in front of a running node.
const node = process.env.COASTPIC_NODE ?? "http://127.0.0.1:8401";

export default defineConfig({
  // The content security policy allows data: addresses for images alone, so nothing is inlined.
  build: { target: "es2023", outDir: "built/page", assetsInlineLimit: 0, license: { fileName: "licenses.txt" } },
  server: { proxy: { "/v1": node, "/settings.json": node } },
});
