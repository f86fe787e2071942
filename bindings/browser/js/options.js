// Validates the arguments of the public API.

import { LazypageError } from "./encoding.js";

/** A misspelled `basedOn` would silently drop its check. */
export function checkOptions(options, knownNames) {
  const unknownName = Object.keys(options).find((name) => !knownNames.includes(name));
  if (unknownName) {
    const message = `unknown option ${unknownName}; expected one of ${knownNames.join(", ")}`;
    throw new LazypageError({ error: "InvalidArgument", message });
  }
}

export function checkString(name, value) {
  if (typeof value !== "string") {
    throw new LazypageError({ error: "InvalidArgument", message: `${name} must be a string, not ${value === null ? null : typeof value}` });
  }
}

export function checkFunction(name, value) {
  if (typeof value !== "function") throw new LazypageError({ error: "InvalidArgument", message: `${name} must be a function` });
}

/** JSON would omit such a column, which would then keep this device's value. */
export function checkDefinedValues(resolution) {
  for (const [name, value] of Object.entries(resolution ?? {})) {
    if (value === undefined) throw new LazypageError({ error: "InvalidArgument", message: `the resolution of column ${name} is undefined` });
  }
}

export function listReadTokens(options) {
  if ("basedOn" in options && options.basedOn === undefined) {
    throw new LazypageError({ error: "InvalidArgument", message: "basedOn is undefined; pass a read token, or [] for none" });
  }
  return "basedOn" in options ? [options.basedOn].flat() : [];
}

export function createSource(sql, parameters) {
  if (typeof parameters !== "object" || parameters === null || ArrayBuffer.isView(parameters)) {
    throw new LazypageError({ error: "InvalidArgument", message: "parameters must be an array or an object" });
  }
  return { sql, parameters };
}
