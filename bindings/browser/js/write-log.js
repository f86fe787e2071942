// Keeps the write calls that have to wait before they can enter the outbox, for example for a page.
// If the worker ends meanwhile, the next owner queues them.
//
// The file has one line for each call's JSON text. An empty line, at any position, removes the oldest call.

import { flushFile, getFileLength, readFile, truncateFile, writeFile } from "./host.js";

export const WRITE_LOG_NAME = "waiting-writes";
const LINE_FEED = 10;

export class WriteLog {
  #length;
  /** Where the line of each call starts, oldest first. */
  #offsets;

  /** Returns the calls that an earlier owner has left, oldest first. */
  loadRequests() {
    const bytes = new Uint8Array(getFileLength(WRITE_LOG_NAME));
    readFile(WRITE_LOG_NAME, 0, bytes);
    const lines = [];
    this.#length = 0;
    for (let end; (end = bytes.indexOf(LINE_FEED, this.#length)) >= 0; this.#length = end + 1) lines.push(bytes.subarray(this.#length, end));
    // A crash may have cut off the last line.
    truncateFile(WRITE_LOG_NAME, this.#length);
    const allRequests = lines.filter((line) => line.length > 0);
    const requests = allRequests.slice(lines.length - allRequests.length);
    this.#offsets = requests.map((line) => line.byteOffset);
    return requests.map((line) => new TextDecoder().decode(line));
  }

  /** Appends all of `requests`, or throws and appends none. */
  appendRequests(requests) {
    const [length, requestCount] = [this.#length, this.#offsets.length];
    try {
      for (const request of requests) {
        const bytes = new TextEncoder().encode(`${request}\n`);
        writeFile(WRITE_LOG_NAME, this.#length, bytes);
        this.#offsets.push(this.#length);
        this.#length += bytes.length;
      }
      flushFile(WRITE_LOG_NAME);
    } catch (cause) {
      this.#truncateLog(length, requestCount);
      throw cause;
    }
  }

  /** Does not grow the file, so that it works when the quota is exhausted. */
  removeOldestRequest() {
    if (this.#offsets.length <= 1) return this.removeAllRequests();
    writeFile(WRITE_LOG_NAME, this.#offsets.shift(), Uint8Array.of(LINE_FEED));
    flushFile(WRITE_LOG_NAME);
  }

  removeAllRequests() {
    this.#truncateLog(0, 0);
  }

  #truncateLog(length, requestCount) {
    [this.#length, this.#offsets.length] = [length, requestCount];
    truncateFile(WRITE_LOG_NAME, length);
    flushFile(WRITE_LOG_NAME);
  }
}
