// Usage: node number-functions.js MODULE
// Gives the functions of MODULE, which has no names, numbers as names. Functions with similar code get
// consecutive numbers. `wasm-opt --reorder-functions-by-name` then puts them within gzip's 32 KiB window.

import { appendFileSync, readFileSync } from "node:fs";

const [HEADER_BYTES, CODE_SECTION_ID, FUNCTION_NAMES_ID] = [8, 10, 1];
/** Two functions are similar if they share many byte sequences of this length. */
const SHINGLE_BYTES = 8;
/** A sequence that more functions contain is in every window anyway. */
const MAX_SHARING_FUNCTION_COUNT = 100;
/** The similarity to an earlier function counts this much less with each step. */
const SCORE_DECAY = 0.7;
const MAX_CANDIDATE_COUNT = 200;

function readFunctionBodies(bytes) {
  let offset = HEADER_BYTES;
  const readNumber = () => (bytes[offset] < 128 ? bytes[offset++] : bytes[offset++] - 128 + 128 * readNumber());
  const readBytes = (length) => bytes.subarray(offset, (offset += length));
  while (bytes[offset++] !== CODE_SECTION_ID) readBytes(readNumber());
  readNumber();
  return Array.from({ length: readNumber() }, () => readBytes(readNumber()));
}

function listShingles(body) {
  const text = body.toString("latin1");
  const count = Math.max(0, text.length - SHINGLE_BYTES + 1);
  return [...new Set(Array.from({ length: count }, (_, offset) => text.slice(offset, offset + SHINGLE_BYTES)))];
}

/** Returns the indexes of `bodies`. Each is the remaining one that is most similar to the last few. */
function orderBySimilarity(bodies) {
  const [shingles, indexesByShingle] = [bodies.map(listShingles), new Map()];
  shingles.forEach((list, index) => {
    for (const shingle of list) (indexesByShingle.get(shingle) ?? indexesByShingle.set(shingle, []).get(shingle)).push(index);
  });
  const [remaining, order] = [new Set(bodies.keys()), []];
  for (let candidates = []; remaining.size > 0; ) {
    const index = candidates.shift()?.[0] ?? remaining.values().next().value;
    remaining.delete(index);
    order.push(index);
    const scores = new Map(candidates.map(([other, score]) => [other, SCORE_DECAY * score]));
    for (const indexes of shingles[index].map((shingle) => indexesByShingle.get(shingle))) {
      if (indexes.length > MAX_SHARING_FUNCTION_COUNT) continue;
      for (const other of indexes) if (remaining.has(other)) scores.set(other, (scores.get(other) ?? 0) + 1 / shingles[other].length);
    }
    candidates = [...scores].sort((left, right) => right[1] - left[1]).slice(0, MAX_CANDIDATE_COUNT);
  }
  return order;
}

const encodeNumber = (number) => (number < 128 ? [number] : [128 + (number % 128), ...encodeNumber(number >> 7)]);
const prefixLength = (bytes) => [...encodeNumber(bytes.length), ...bytes];

const [path] = process.argv.slice(2);
const bytes = readFileSync(path);
const importCount = WebAssembly.Module.imports(new WebAssembly.Module(bytes)).filter(({ kind }) => kind === "function").length;
const names = [];
orderBySimilarity(readFunctionBodies(bytes)).forEach((index, position) => (names[index] = String(position).padStart(7, "0")));
const entries = names.flatMap((name, index) => [...encodeNumber(importCount + index), ...prefixLength(Buffer.from(name))]);
const section = [...prefixLength(Buffer.from("name")), FUNCTION_NAMES_ID, ...prefixLength([...encodeNumber(names.length), ...entries])];
appendFileSync(path, Buffer.from([0, ...prefixLength(section)]));
