// Serves the page's files from a cache, so that loading never waits for the network. `serve.js` puts
// this script at the root, so that it also covers the library's worker.

const CACHE_NAME = "job-board";
const LIBRARY_MODULES = ["channel", "coroutines", "encoding", "engine", "host", "index", "owner", "requests", "scheduler", "worker", "write-log"];
const FILES = [
  "example/", "example/board.js", "example/view.js", "wasm/lazypage.js",
  "Suspending" in WebAssembly ? "wasm/lazypage_bg.wasm" : "wasm/lazypage_asyncify.wasm",
  ...LIBRARY_MODULES.map((name) => `js/${name}.js`),
];

/** Replaces all files or, if any request fails or has an error status, none. */
const refreshFiles = async () => (await caches.open(CACHE_NAME)).addAll(FILES);

addEventListener("install", (event) => event.waitUntil(refreshFiles()));
addEventListener("message", (event) => event.waitUntil(refreshFiles().catch(() => {})));

addEventListener("fetch", (event) => {
  const { method, url } = event.request;
  if (method !== "GET") return;
  if (url === self.registration.scope) return event.respondWith(Response.redirect(`${url}example/`));
  event.respondWith(caches.match(event.request, { ignoreSearch: true }).then((response) => response ?? fetch(event.request)));
});
