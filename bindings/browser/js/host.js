// The worker's files, network, clocks and randomness, as the WebAssembly module imports them.
// A byte array argument is a view of the module's memory, and is invalid after the call.
// A failure is thrown as a string.

/** Open OPFS handles, by file name. */
const files = new Map();
const OPEN_RETRY_DELAY_MS = 25;

/** Opens the replica's files. The previous owner's handles can outlive its lock by a few seconds. */
export async function openFiles(replicaName, fileNames, timeoutMs) {
  const deadline = performance.now() + timeoutMs;
  let directory = await navigator.storage.getDirectory();
  for (const name of ["lazypage", encodeURIComponent(replicaName)]) {
    directory = await directory.getDirectoryHandle(name, { create: true });
  }
  for (const name of fileNames) {
    const file = await directory.getFileHandle(name, { create: true });
    while (!files.has(name)) {
      try {
        files.set(name, await file.createSyncAccessHandle());
      } catch (error) {
        if (error.name !== "NoModificationAllowedError" || performance.now() > deadline) throw error;
        await new Promise((resolve) => setTimeout(resolve, OPEN_RETRY_DELAY_MS));
      }
    }
  }
}

export function closeFiles() {
  for (const file of files.values()) file.close();
  files.clear();
}

function accessFile(name, access) {
  try {
    return access(files.get(name));
  } catch (error) {
    throw String(error);
  }
}

export function readFile(name, offset, buffer) {
  const count = accessFile(name, (file) => file.read(buffer, { at: offset }));
  if (count !== buffer.length) throw `read ${count} of ${buffer.length} bytes at offset ${offset}`;
}

export function writeFile(name, offset, bytes) {
  const count = accessFile(name, (file) => file.write(bytes, { at: offset }));
  if (count !== bytes.length) throw `could not write ${bytes.length} bytes at offset ${offset}`;
}

export const getFileLength = (name) => accessFile(name, (file) => file.getSize());
export const truncateFile = (name, length) => accessFile(name, (file) => file.truncate(length));
export const flushFile = (name) => accessFile(name, (file) => file.flush());

/** The request has no Content-Type, so it needs no CORS preflight. */
export function postRequest(url, body, timeoutMs) {
  const request = new XMLHttpRequest();
  try {
    request.open("POST", url, false);
    request.responseType = "arraybuffer";
    request.timeout = Math.ceil(timeoutMs);
    request.send(body);
  } catch (error) {
    throw error.name === "TimeoutError" ? "timeout" : error.name;
  }
  if (request.status !== 200) throw `HTTP status ${request.status}`;
  return new Uint8Array(request.response ?? 0);
}

export const getUnixTimeMs = () => Date.now();
export const getMonotonicTimeMs = () => performance.now();
export const fillRandom = (bytes) => void crypto.getRandomValues(bytes);
export const reportPanic = (message) => console.error(`lazypage: ${message}`);

let sleepCell;

export function blockThread(durationMs) {
  const deadline = performance.now() + durationMs;
  try {
    // Unlike the SharedArrayBuffer constructor, this needs no cross-origin isolation.
    sleepCell ??= new Int32Array(new WebAssembly.Memory({ initial: 1, maximum: 1, shared: true }).buffer);
    Atomics.wait(sleepCell, 0, 0, durationMs);
  } catch {
    while (performance.now() < deadline);
  }
}
