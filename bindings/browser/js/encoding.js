// Converts between JavaScript values and the JSON text of the Rust client, and defines errors.

/** A failure. `kind` is one of the error kinds of the Rust client, or `StorageNotPersistent`. */
export class LazypageError extends Error {
  name = "LazypageError";

  constructor({ error, message, ...details }) {
    super(`${error}: ${message}`);
    Object.assign(this, { kind: error }, details);
  }
}

/** A TEXT value whose bytes are not UTF-8. */
export class NonUtf8Text {
  constructor(bytes) {
    this.bytes = bytes;
  }
}

/** Returns the JSON text of an error. */
export const formatError = (error, message) => JSON.stringify({ error, message });

const HEX_DIGITS = new TextEncoder().encode("0123456789abcdef");

/** Only Node.js has it. Its native conversions keep a large blob from stalling the event loop. */
const NodeBuffer = /** @type {any} */ (globalThis).process?.versions?.node && /** @type {any} */ (globalThis).Buffer;

function encodeHex(bytes) {
  if (NodeBuffer) return NodeBuffer.from(bytes.buffer, bytes.byteOffset, bytes.length).toString("hex");
  const digits = new Uint8Array(2 * bytes.length);
  bytes.forEach((byte, index) => {
    digits[2 * index] = HEX_DIGITS[byte >> 4];
    digits[2 * index + 1] = HEX_DIGITS[byte & 15];
  });
  return new TextDecoder().decode(digits);
}

/** Returns `container` with a plain view in place of each `Buffer`, whose `toJSON` would first list all of its bytes. */
function replaceBuffers(container) {
  if (!NodeBuffer || !Object.values(container).some(NodeBuffer.isBuffer)) return container;
  const convertItem = (item) => (NodeBuffer.isBuffer(item) ? new Uint8Array(item.buffer, item.byteOffset, item.length) : item);
  return Array.isArray(container) ? container.map(convertItem) : Object.fromEntries(Object.entries(container).map(([name, item]) => [name, convertItem(item)]));
}

const JSON_TYPES = ["Object", "Array", "String", "Number", "Boolean", "Null", "Undefined"];

export function encodeJson(root) {
  return JSON.stringify(root, function encodeValue(key, value) {
    const original = this[key];
    if (original instanceof Uint8Array) return { hex: encodeHex(original) };
    if (original instanceof NonUtf8Text) return { text_hex: encodeHex(original.bytes) };
    if (typeof value === "bigint") return { $bigint: String(value) };
    // The shortest decimal text of such a number is that of another integer.
    if (Number.isInteger(value) && !Number.isSafeInteger(value) && value >= -(2 ** 63) && value < 2 ** 63) return { $bigint: String(BigInt(value)) };
    if (value === Infinity || value === -Infinity) return { real: value > 0 ? "inf" : "-inf" };
    // JSON would silently turn these into NULL or a string.
    if (Number.isNaN(value) || ["function", "symbol"].includes(typeof value) || original instanceof Date || (value === undefined && Array.isArray(this))) {
      throw new LazypageError({ error: "InvalidArgument", message: `parameter ${key} is ${String(original)}, not an SQL value` });
    }
    // JSON would silently turn a Map or a Promise, for example, into an empty object.
    const type = Object.prototype.toString.call(value).slice(8, -1);
    if (!JSON_TYPES.includes(type) && Object.keys(value).length === 0) {
      throw new LazypageError({ error: "InvalidArgument", message: `parameter ${key} has the unsupported type ${type}` });
    }
    return type === "Array" || type === "Object" ? replaceBuffers(value) : value;
  });
}

function decodeHex(digits) {
  if (NodeBuffer) return new Uint8Array(NodeBuffer.from(digits, "hex"));
  return Uint8Array.from({ length: digits.length / 2 }, (_, index) => parseInt(digits.slice(2 * index, 2 * index + 2), 16));
}

/** The keys of these objects are names of the application's parameters and columns. */
const NAME_MAPS = ["parameters", "named_parameters", "key"];
const convertToCamelCase = (name) => name.replace(/_(.)/g, (_, letter) => letter.toUpperCase());

const isObject = (value) => typeof value === "object" && value !== null;

/** `key` is the name of the field that holds `value`. */
function decodeValue(value, key, isInScript) {
  if (!isObject(value)) return value;
  if (Array.isArray(value)) return value.some(isObject) ? value.map((item) => decodeValue(item, null, isInScript)) : value;
  const entries = Object.entries(value);
  if (NAME_MAPS.includes(key)) return Object.fromEntries(entries.map(([name, field]) => [name, decodeValue(field)]));
  if ("hex" in value) return decodeHex(value.hex);
  if ("text_hex" in value) return new NonUtf8Text(decodeHex(value.text_hex));
  if ("real" in value) return value.real === "inf" ? Infinity : -Infinity;
  if ("$bigint" in value) return BigInt(value.$bigint);
  const decodeField = ([name, field]) => [isInScript ? name : convertToCamelCase(name), decodeValue(field, name, isInScript || name === "script")];
  return Object.fromEntries(entries.map(decodeField));
}

/** Parses `text`, and converts field names to camel case. A script keeps the form that `execute` takes. */
export function decodeJson(text) {
  return decodeValue(JSON.parse(text));
}

/** Adds the fields `fields` to the JSON object `request`, without parsing it. */
export const extendRequest = (request, fields) => `${JSON.stringify(fields).slice(0, -1)},${request.slice(1)}`;
