// The package in Node.js. `../index.d.ts` documents it.

import { LazypageError, NonUtf8Text } from "../encoding.js";
import { checkOptions, checkString } from "../options.js";
import { OPEN_OPTIONS, createReplica } from "../replica.js";
import { NativeChannel } from "./channel.js";
import { Remote } from "./remote.js";

export { LazypageError, NonUtf8Text };

function checkConnectionOptions(options, knownNames) {
  checkOptions(options, [...knownNames, "configFile", "ca"]);
  checkString("volume", options.volume);
  // An undefined token would silently select the configured one, which may have more access.
  if ("token" in options) checkString("token", options.token);
}

export async function openReplica(options) {
  checkConnectionOptions(options, [...OPEN_OPTIONS, "directory"]);
  const { directory, configFile, ca } = options;
  checkString("directory", directory);
  return createReplica(options, (channelOptions) => new NativeChannel({ ...channelOptions, directory, settings: { ...channelOptions.settings, configFile, ca } }));
}

export async function connectRemote(options) {
  checkConnectionOptions(options, ["volume", "endpoints", "token", "refreshToken", "timeoutMs"]);
  return Remote.connect(options);
}
