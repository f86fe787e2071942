// The worker's files, clocks and randomness, as the WebAssembly module imports them.
// A byte array argument is a view of the module's memory, and is invalid after the call.
// A failure is thrown as a string.

/** Open OPFS handles, by file name. */
const files = new Map();
const OPEN_RETRY_DELAY_MS = 25;
/** How opening a file that another worker holds fails: by the standard, and in Safari. */
const FILE_HELD_ERROR_NAMES = ["NoModificationAllowedError", "InvalidStateError"];

/** Exists while a replica's files are being deleted, so that the next owner finishes that after a crash. */
const DELETION_MARKER_NAME = "deleted";
/** The directory of all replicas, and that of this one. */
let parentDirectory, directory;

/** Opens the replica's files. The previous owner's handles can outlive its lock by a few seconds. */
export async function openFiles(replicaName, fileNames, timeoutMs) {
  const deadline = performance.now() + timeoutMs;
  parentDirectory = await (await navigator.storage.getDirectory()).getDirectoryHandle("lazypage", { create: true });
  directory = await parentDirectory.getDirectoryHandle(encodeURIComponent(replicaName), { create: true });
  if ((await listEntryNames()).includes(DELETION_MARKER_NAME)) await emptyDirectory();
  for (const name of fileNames) {
    const file = await directory.getFileHandle(name, { create: true });
    while (!files.has(name)) {
      try {
        files.set(name, await file.createSyncAccessHandle());
      } catch (error) {
        if (!FILE_HELD_ERROR_NAMES.includes(error.name) || performance.now() > deadline) throw error;
        await new Promise((resolve) => setTimeout(resolve, OPEN_RETRY_DELAY_MS));
      }
    }
  }
}

export function closeFiles() {
  for (const file of files.values()) file.close();
  files.clear();
}

/** Resolves to whether the browser has deleted the open files, as it does when site data is cleared. Their handles stay usable. */
export function areFilesDeleted() {
  const [name] = files.keys();
  return directory.getFileHandle(name).then(() => false, () => true);
}

async function listEntryNames() {
  const names = [];
  for await (const name of directory.keys()) names.push(name);
  return names;
}

async function emptyDirectory() {
  for (const name of await listEntryNames()) if (name !== DELETION_MARKER_NAME) await directory.removeEntry(name);
  await directory.removeEntry(DELETION_MARKER_NAME);
}

/** Closes the replica's files, and deletes them with their directory. */
export async function deleteFiles() {
  await directory.getFileHandle(DELETION_MARKER_NAME, { create: true });
  closeFiles();
  await emptyDirectory();
  await parentDirectory.removeEntry(directory.name);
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

export const getUnixTimeMs = () => Date.now();
export const getMonotonicTimeMs = () => performance.now();
export const fillRandom = (bytes) => void crypto.getRandomValues(bytes);
export const reportPanic = (message) => console.error(`lazypage: ${message}`);
