// The package in a browser. `index.d.ts` documents it.

import { OwnerChannel } from "./channel.js";
import { LazypageError, NonUtf8Text } from "./encoding.js";
import { checkOptions, checkString } from "./options.js";
import { OPEN_OPTIONS, createReplica } from "./replica.js";

export { LazypageError, NonUtf8Text };

export async function openReplica(options) {
  checkOptions(options, [...OPEN_OPTIONS, "name", "allowEvictableOutbox"]);
  checkString("token", options.token);
  if (!navigator.locks || !navigator.storage?.getDirectory) {
    throw new LazypageError({ error: "Io", message: "Web Locks or OPFS are unavailable; is the page a secure context?" });
  }
  const { volume, name = volume } = options;
  const mayQueue = (await navigator.storage.persisted()) || (options.allowEvictableOutbox ?? false);
  // The volume is part of the name, so that no tab's call can reach another volume.
  return createReplica(options, (channelOptions) => new OwnerChannel({ ...channelOptions, name: JSON.stringify([volume, name]), mayQueue }));
}

export async function connectRemote() {
  throw new LazypageError({ error: "Unsupported", message: "connectRemote needs Node.js; in a browser, use the HTTP API" });
}
