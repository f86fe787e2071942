// Keeps the write calls that have to wait before they can enter the outbox, for example for a page.
// If the worker ends meanwhile, the next owner queues them.
//
// The file has one line for each call's JSON text. An empty line removes the oldest call.

import { flushFile, getFileLength, readFile, truncateFile, writeFile } from "./host.js";

export const WRITE_LOG_NAME = "waiting-writes";

export class WriteLog {
  #length;
  #requestCount;

  /** Returns the calls that an earlier owner has left, oldest first. */
  loadRequests() {
    const bytes = new Uint8Array(getFileLength(WRITE_LOG_NAME));
    readFile(WRITE_LOG_NAME, 0, bytes);
    // A crash may have cut off the last line.
    this.#length = bytes.lastIndexOf("\n".charCodeAt(0)) + 1;
    truncateFile(WRITE_LOG_NAME, this.#length);
    const lines = new TextDecoder().decode(bytes.subarray(0, this.#length)).split("\n").slice(0, -1);
    const allRequests = lines.filter(Boolean);
    const requests = allRequests.slice(lines.length - allRequests.length);
    this.#requestCount = requests.length;
    return requests;
  }

  appendRequest(request) {
    this.#appendLine(request);
    this.#requestCount += 1;
  }

  removeOldestRequest() {
    if (this.#requestCount > 1) {
      this.#appendLine("");
    } else {
      truncateFile(WRITE_LOG_NAME, 0);
      flushFile(WRITE_LOG_NAME);
      this.#length = 0;
    }
    this.#requestCount -= 1;
  }

  #appendLine(text) {
    const bytes = new TextEncoder().encode(`${text}\n`);
    writeFile(WRITE_LOG_NAME, this.#length, bytes);
    flushFile(WRITE_LOG_NAME);
    this.#length += bytes.length;
  }
}
