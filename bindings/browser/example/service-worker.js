// Serves the example's own files from the network, or else from a cache. `serve.js` puts this
// script at the root, so that it also covers the library's worker.

const FILES = [
  "example/", "example/board.js", "example/config.json", "wasm/lazypage.js", "wasm/lazypage_bg.wasm",
  ...["index", "channel", "coroutines", "encoding", "engine", "host", "owner", "requests", "scheduler", "worker", "write-log"].map((name) => `js/${name}.js`),
];

addEventListener("install", (event) => event.waitUntil(caches.open("job-board").then((cache) => cache.addAll(FILES))));

addEventListener("fetch", (event) => {
  if (event.request.method === "GET") event.respondWith(fetch(event.request).catch(() => caches.match(event.request)));
});
