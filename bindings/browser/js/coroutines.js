// Suspends and resumes calls into the WebAssembly module. `src/coroutine.rs` is the other half.
//
// The engine's own stack is switched by JSPI or, where the browser lacks that, by the Asyncify build
// of the module. All coroutines share the stack in the module's memory: a suspended one's part of it
// is copied out, and copied back when it resumes.
//
// Invariant: while no coroutine is running, the stack pointer is at `stackTop`.

const { Suspending, promising } = /** @type {any} */ (WebAssembly);
export const HAS_JSPI = Boolean(Suspending && promising);

const ASYNCIFY_BUFFER_BYTES = 1 << 20;
const [UNWINDING, REWINDING] = [1, 2];
const MAX_TIMER_MS = 2 ** 31 - 1;

let wasm, stackTop, onSuspension;
/** The stacks of suspended coroutines, by handle. */
const stacks = new Map();
let nextHandle = 0;
/** Each resumes one coroutine. */
const waiters = new Set();
/** For Asyncify: its buffer, the promise of the coroutine that unwinds, and the handle of the one that rewinds. */
let bufferAddress, pendingWakeup, resumedHandle;

/** `handleSuspension` is called inside the coroutine, and must not call into the module. */
export function initializeCoroutines(exports, handleSuspension) {
  wasm = exports;
  onSuspension = handleSuspension;
  stackTop = wasm.__stack_pointer.value;
  if (!HAS_JSPI) bufferAddress = wasm.allocateBuffer(ASYNCIFY_BUFFER_BYTES) >>> 0;
}

const getMemory = () => new Uint8Array(wasm.memory.buffer);

function saveStackAndWait(timeoutMs) {
  const handle = (nextHandle = (nextHandle + 1) | 0);
  stacks.set(handle, getMemory().slice(wasm.__stack_pointer.value, stackTop));
  wasm.__stack_pointer.value = stackTop;
  onSuspension();
  return new Promise((resolve) => {
    const resume = () => {
      clearTimeout(timer);
      waiters.delete(resume);
      resolve(handle);
    };
    const timer = setTimeout(resume, Math.min(Math.ceil(timeoutMs), MAX_TIMER_MS));
    waiters.add(resume);
  });
}

export function restoreStack(handle) {
  const stack = stacks.get(handle);
  stacks.delete(handle);
  wasm.__stack_pointer.value = stackTop - stack.length;
  getMemory().set(stack, stackTop - stack.length);
}

export function wakeCoroutines() {
  for (const resume of waiters) resume();
}

/** Asyncify's buffer starts with the addresses of its first free byte and of its end. */
function fillAsyncifyBuffer(frames) {
  new Uint32Array(wasm.memory.buffer, bufferAddress).set([bufferAddress + 8 + frames.length, bufferAddress + ASYNCIFY_BUFFER_BYTES]);
  getMemory().set(frames, bufferAddress + 8);
}

function suspendWithAsyncify(timeoutMs) {
  if (wasm.asyncify_get_state() === REWINDING) {
    wasm.asyncify_stop_rewind();
    return resumedHandle;
  }
  pendingWakeup = saveStackAndWait(timeoutMs);
  fillAsyncifyBuffer([]);
  wasm.asyncify_start_unwind(bufferAddress);
}

async function runWithAsyncify(id) {
  wasm.runCall(id);
  while (wasm.asyncify_get_state() === UNWINDING) {
    wasm.asyncify_stop_unwind();
    const frames = getMemory().slice(bufferAddress + 8, new Uint32Array(wasm.memory.buffer, bufferAddress)[0]);
    resumedHandle = await pendingWakeup;
    fillAsyncifyBuffer(frames);
    wasm.asyncify_start_rewind(bufferAddress);
    wasm.runCall(id);
  }
}

export const suspendCoroutine = HAS_JSPI ? new Suspending(saveStackAndWait) : suspendWithAsyncify;

/** Runs the call `id` at once, as far as its first wait. Resolves when it has ended, and rejects after a trap. */
export function startCoroutine(id) {
  return HAS_JSPI ? promising(wasm.runCall)(id) : runWithAsyncify(id);
}
