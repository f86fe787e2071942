// Records the last write call that an owner has started for each tab. A tab's calls start in order, so
// the next owner can tell, without the network, whether a call that is sent again has run before.
//
// The file has one JSON record of a fixed size for each tab. It is not flushed, since a record matters
// only while its tab lives, and no tab outlives the operating system.

import { getFileLength, readFile, writeFile } from "./host.js";

export const STARTED_WRITES_NAME = "started-writes";
const RECORD_BYTES = 256;
const MAX_RECORD_COUNT = 256;

export class StartedWrites {
  /** In the order of the file. `transactionId` is set until the call has stored its write, or has failed. */
  #records = [];

  /** `hasWrite(transactionId)` returns whether the outbox or the write log has a write. */
  loadRecords(hasWrite) {
    const bytes = new Uint8Array(RECORD_BYTES);
    for (let index = 0; (index + 1) * RECORD_BYTES <= getFileLength(STARTED_WRITES_NAME); index += 1) {
      readFile(STARTED_WRITES_NAME, index * RECORD_BYTES, bytes);
      const { transactionId, ...record } = parseRecord(bytes);
      this.#records.push(record);
      // The last owner ended within this call.
      if (transactionId) this.#writeRecord(index, hasWrite(transactionId) ? record : { ...record, callId: record.callId - 1 });
    }
  }

  /** `firstSentAtMs` is set if the tab has sent the call before. */
  isStarted({ tabId, callId, firstSentAtMs }) {
    const record = this.#records.find((record) => record.tabId === tabId);
    if (record) return callId <= record.callId;
    // The tab's record may have been replaced.
    return this.#records.length >= MAX_RECORD_COUNT && this.#records.every(({ timeMs }) => timeMs >= firstSentAtMs);
  }

  /** Calls `startWrite`, which must put the write in the outbox or the write log, or fail it, before it returns. */
  recordStart({ tabId, callId, transactionId }, startWrite) {
    const [index, record] = [this.#chooseIndex(tabId), { tabId, callId, timeMs: Date.now() }];
    this.#writeRecord(index, { ...record, transactionId });
    startWrite();
    this.#writeRecord(index, record);
  }

  #chooseIndex(tabId) {
    const index = this.#records.findIndex((record) => record.tabId === tabId);
    if (index >= 0) return index;
    if (this.#records.length < MAX_RECORD_COUNT) return this.#records.length;
    const times = this.#records.map(({ timeMs }) => timeMs);
    return times.indexOf(Math.min(...times));
  }

  #writeRecord(index, record) {
    const bytes = new Uint8Array(RECORD_BYTES);
    new TextEncoder().encodeInto(JSON.stringify(record).padEnd(RECORD_BYTES), bytes);
    writeFile(STARTED_WRITES_NAME, index * RECORD_BYTES, bytes);
    this.#records[index] = record;
  }
}

/** A record that a power failure has damaged is unused. */
function parseRecord(bytes) {
  try {
    return { timeMs: 0, ...JSON.parse(new TextDecoder().decode(bytes)) };
  } catch {
    return { timeMs: 0 };
  }
}
