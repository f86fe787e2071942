// Converts between JavaScript values and the JSON text of the WebAssembly module, and defines errors.

/** A failure. `kind` is one of the error kinds of the Rust client, or `StorageNotPersistent`. */
export class LazypageError extends Error {
  name = "LazypageError";

  constructor({ error, message, ...details }) {
    super(`${error}: ${message}`);
    Object.assign(this, { kind: error }, details);
  }
}

/** Returns the JSON text of an error. */
export const formatError = (error, message) => JSON.stringify({ error, message });

const HEX_DIGITS = new TextEncoder().encode("0123456789abcdef");

function encodeHex(bytes) {
  const digits = new Uint8Array(2 * bytes.length);
  bytes.forEach((byte, index) => {
    digits[2 * index] = HEX_DIGITS[byte >> 4];
    digits[2 * index + 1] = HEX_DIGITS[byte & 15];
  });
  return new TextDecoder().decode(digits);
}

export function encodeJson(root) {
  return JSON.stringify(root, function encodeValue(key, value) {
    const original = this[key];
    if (original instanceof Uint8Array) return { hex: encodeHex(original) };
    if (typeof value === "bigint") return { $bigint: String(value) };
    if (value === Infinity || value === -Infinity) return { real: value > 0 ? "inf" : "-inf" };
    // JSON would silently turn these into NULL or a string.
    if (Number.isNaN(value) || original instanceof Date || (value === undefined && Array.isArray(this))) {
      throw new LazypageError({ error: "InvalidArgument", message: `parameter ${key} is ${original}, not an SQL value` });
    }
    return value;
  });
}

function decodeHex(digits) {
  return Uint8Array.from({ length: digits.length / 2 }, (_, index) => parseInt(digits.slice(2 * index, 2 * index + 2), 16));
}

function decodeValue(value, key) {
  if (value === null || typeof value !== "object") return value;
  if (Array.isArray(value)) return value.map(decodeValue);
  // The keys of `parameters` are the application's.
  const isParameterMap = key === "parameters";
  if (!isParameterMap && "hex" in value) return decodeHex(value.hex);
  if (!isParameterMap && "real" in value) return value.real === "inf" ? Infinity : -Infinity;
  if (!isParameterMap && "$bigint" in value) return BigInt(value.$bigint);
  const convertKey = (name) =>
    isParameterMap || key === "script" ? name : name.replace(/_(.)/g, (_, letter) => letter.toUpperCase());
  const entries = Object.entries(value);
  return Object.fromEntries(entries.map(([name, field]) => [convertKey(name), decodeValue(field, isParameterMap ? null : name)]));
}

/** Parses `text`, and converts field names to camel case. A script keeps the form that `execute` takes. */
export function decodeJson(text) {
  return decodeValue(JSON.parse(text));
}
