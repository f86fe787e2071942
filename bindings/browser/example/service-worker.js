// Serves the page's files from a cache, so that loading never waits for the network. `serve.js` puts
// this script at the root, so that it also covers the library's worker.

const CACHE_PREFIX = "job-board";
const STALL_TIMEOUT_MS = 10_000;
const LIBRARY_MODULES = [
  "callers", "channel", "coroutines", "drizzle-migrations", "edit", "encoding", "engine", "followers", "following", "host", "index", "internal", "options",
  "outbox-principal", "owner", "replica", "requests", "scheduler", "semaphore", "shared-state", "started-writes", "transaction", "worker", "write-log", "write-queue",
];
const FILES = [
  "example/", "example/board.js", "example/edits.js", "example/view.js", "wasm/lazypage.js",
  "Suspending" in WebAssembly ? "wasm/lazypage_bg.wasm" : "wasm/lazypage_asyncify.wasm",
  ...LIBRARY_MODULES.map((name) => `js/${name}.js`),
];

/** Resolves to the complete response. Fails after `STALL_TIMEOUT_MS` without progress, or if the response is not that file. */
async function fetchFile(path) {
  const controller = new AbortController();
  let timer;
  const restartTimer = () => {
    clearTimeout(timer);
    timer = setTimeout(() => controller.abort(), STALL_TIMEOUT_MS);
  };
  restartTimer();
  const { ok, redirected, headers, body } = await fetch(path, { signal: controller.signal });
  const chunks = [];
  for (let reader = body.getReader(), chunk; !(chunk = await reader.read()).done; restartTimer()) chunks.push(chunk.value);
  clearTimeout(timer);
  // A proxy or a captive portal may answer any request with a page of its own.
  const content = new Blob(chunks);
  const isExpected = path.endsWith("/") ? (await content.text()).includes('src="board.js"') : /javascript|wasm/.test(headers.get("content-type"));
  if (!ok || redirected || !isExpected) throw new Error(`the response for ${path} is not that file`);
  return new Response(content, { headers });
}

/** Replaces all files or none. It takes one connection, and leaves the others to the replica. */
async function replaceFiles() {
  const responses = [];
  for (const path of FILES) responses.push(await fetchFile(path));
  const oldNames = (await caches.keys()).filter((name) => name.startsWith(CACHE_PREFIX));
  const cache = await caches.open(`${CACHE_PREFIX}-${crypto.randomUUID()}`);
  await Promise.all(FILES.map((path, index) => cache.put(path, responses[index])));
  // `caches.match` prefers the oldest cache, which is always complete.
  for (const name of oldNames.reverse()) await caches.delete(name);
}

addEventListener("install", (event) => event.waitUntil(navigator.locks.request(CACHE_PREFIX, replaceFiles)));
addEventListener("message", (event) => {
  event.waitUntil(navigator.locks.request(CACHE_PREFIX, { ifAvailable: true }, (lock) => lock && replaceFiles()).catch(() => {}));
});

addEventListener("fetch", (event) => {
  const { method, url } = event.request;
  if (method !== "GET") return;
  if (url === self.registration.scope) return event.respondWith(Response.redirect(`${url}example/`));
  event.respondWith(caches.match(event.request, { ignoreSearch: true }).then((response) => response ?? fetch(event.request)));
});
