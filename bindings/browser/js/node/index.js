// The package in Node.js. `../index.d.ts` documents it.

import { LazypageError, NonUtf8Text } from "../encoding.js";
import { checkOptions, checkString } from "../options.js";
import { OPEN_OPTIONS, createReplica } from "../replica.js";
import { NativeChannel } from "./channel.js";

export { LazypageError, NonUtf8Text };

export async function openReplica(options) {
  checkOptions(options, [...OPEN_OPTIONS, "directory", "configFile", "ca"]);
  const { directory, configFile, ca } = options;
  checkString("volume", options.volume);
  checkString("directory", directory);
  // An undefined token would silently select the configured one, which may have more access.
  if ("token" in options) checkString("token", options.token);
  return createReplica(options, (channelOptions) => new NativeChannel({ ...channelOptions, settings: { ...channelOptions.settings, directory, configFile, ca } }));
}
