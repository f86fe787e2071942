// A development server on loopback. It serves the package and the example, and relays requests to
// the cluster in LAZYPAGE_CONFIG, whose certificate a browser does not trust.
//
// Usage: node example/serve.js [PORT]

import { execFileSync } from "node:child_process";
import { readFile } from "node:fs/promises";
import http from "node:http";
import https from "node:https";
import path from "node:path";
import { fileURLToPath } from "node:url";

const EXAMPLE_DIRECTORY = fileURLToPath(new URL(".", import.meta.url));
const CONTENT_TYPES = { ".html": "text/html", ".js": "text/javascript", ".wasm": "application/wasm" };

export async function readClusterConfig() {
  const text = await readFile(process.env.LAZYPAGE_CONFIG, "utf8");
  return {
    endpoints: text.match(/^endpoints = \[(.*?)\]/ms)[1].match(/[^\s",]+/g),
    ca: text.match(/-----BEGIN.*CERTIFICATE-----/s)[0].replaceAll("\\n", "\n"),
  };
}

/** Runs a command with --json, and returns its output, which for a failure has `error`. */
export function runLazypage(...commandArguments) {
  try {
    return JSON.parse(execFileSync("lazypage", ["--json", ...commandArguments.map(String)], { stdio: "pipe" }));
  } catch (error) {
    if (!error.stdout?.length) throw error;
    return JSON.parse(error.stdout);
  }
}

function findFile(pathname, packageDirectory) {
  if (/^\/(js|wasm)\/[\w-]+\.\w+$/.test(pathname)) return path.join(packageDirectory, pathname);
  const name = pathname.match(/^\/(?:example\/)?([\w-]+\.\w+)?$/);
  return name && path.join(EXAMPLE_DIRECTORY, name[1] ?? "index.html");
}

/** Resolves to the listening server. `packageDirectory` holds `js` and `wasm`. */
export async function startServer(port, packageDirectory = path.dirname(EXAMPLE_DIRECTORY), volume = "jobs") {
  const { endpoints, ca } = await readClusterConfig();
  const { token } = runLazypage("token", "create", "--volume", volume, "--access", "submit", "--device", "job-board");
  const server = http.createServer(async (request, response) => {
    const origin = `http://127.0.0.1:${server.address().port}`;
    if (`http://${request.headers.host}` !== origin) return response.writeHead(421).end(`Use ${origin}`);
    if (request.url === "/") return response.writeHead(302, { location: "/example/" }).end();
    if (request.url === "/example/config.json") {
      const relays = endpoints.map((_, index) => `${origin}/node/${index}`);
      return response.end(JSON.stringify({ volume, endpoints: relays, token }));
    }
    const [, index, relayedPath] = request.url.match(/^\/node\/(\d+)(\/lazypage\/v\d+)$/) ?? [];
    if (endpoints[index]) {
      const options = { method: "POST", ca, servername: "lazypage" };
      const relay = https.request(`https://${endpoints[index]}${relayedPath}`, options, (reply) => {
        reply.on("error", () => response.destroy()).pipe(response.writeHead(reply.statusCode));
      });
      response.on("close", () => relay.destroy());
      return request.pipe(relay).on("error", () => response.destroy());
    }
    const file = findFile(request.url, packageDirectory);
    const content = file && (await readFile(file).catch(() => null));
    if (!content) return response.writeHead(404).end();
    response.writeHead(200, { "content-type": CONTENT_TYPES[path.extname(file)] ?? "text/plain" }).end(content);
  });
  await new Promise((resolve) => server.listen(port, "127.0.0.1", resolve));
  return server;
}

if (process.argv[1] === fileURLToPath(import.meta.url)) {
  const server = await startServer(Number(process.argv[2] ?? 8080));
  console.log(`Open http://127.0.0.1:${server.address().port}/example/`);
}
