// Replicas on the cluster of bindings/conformance/with-cluster. `../node_modules` holds the package.

import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import net from "node:net";
import { openReplica } from "lazypage";
import { createToken, createVolume, endpoints, runSql, waitUntil } from "../../browser/tests/support.js";

export { createToken, createVolume, runSql, waitUntil };

/** Opens a replica, by default in a new directory, and closes it when `context` ends. */
export async function openTestReplica(context, volume, options = {}) {
  const replica = await openReplica({ volume, directory: `replica-${crypto.randomUUID()}`, ...options });
  context.after(() => replica.close());
  return replica;
}

export const readRows = async (replica, sql, parameters = []) => (await replica.query(sql, parameters)).rows;

/** A TCP proxy for each node. It runs on the test's event loop, so a call that blocked the loop would never end. */
export class Proxy {
  configFile = `proxy-${crypto.randomUUID()}.toml`;
  /** The deliveries that wait for `resume`. Absent while data flows. */
  #heldDeliveries;

  static async start(context, roundTripMs = 0) {
    const proxy = new Proxy();
    const sockets = new Set();
    const relayData = (source, target) => {
      sockets.add(source.setNoDelay());
      const deliverSoon = (deliver) => setTimeout(() => (proxy.#heldDeliveries ? proxy.#heldDeliveries.push(deliver) : deliver()), roundTripMs / 2);
      source.on("data", (bytes) => deliverSoon(() => target.write(bytes)));
      source.on("error", () => {}).on("close", () => deliverSoon(() => target.destroy()));
    };
    let config = readFileSync(process.env.LAZYPAGE_CONFIG, "utf8").replace(/^(protocol|hints) = .*$/gm, "");
    for (const endpoint of endpoints) {
      const server = net.createServer((client) => {
        const node = net.connect(Number(endpoint.split(":")[1]), "127.0.0.1");
        relayData(client, node);
        relayData(node, client);
      });
      await once(server.listen(0, "127.0.0.1"), "listening");
      context.after(() => (server.close(), sockets.forEach((socket) => socket.destroy())));
      config = config.replace(`"${endpoint}"`, `"127.0.0.1:${server.address().port}"`);
    }
    writeFileSync(proxy.configFile, `protocol = "https"\n${config}`);
    return proxy;
  }

  stall() {
    this.#heldDeliveries ??= [];
  }

  resume() {
    this.#heldDeliveries.forEach((deliver) => deliver());
    this.#heldDeliveries = undefined;
  }
}
