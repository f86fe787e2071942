// Records the *principal* of the outbox: the device and the rights of the token that has queued its writes.
//
// Invariant: the engine gets the token of another user only while no write is stored.

import { formatError } from "./encoding.js";
import { flushFile, getFileLength, readFile, writeFile } from "./host.js";
import { RENEWAL_ADVICE } from "./shared-state.js";

/** The principal is the first line of this file. The file is empty in a replica of release 0.4.0 or earlier, which its next user adopts. */
export const OUTBOX_PRINCIPAL_NAME = "outbox-principal";

/** Makes the current token of `state` that of the outbox. If the outbox is another user's and `hasWrites()`, it throws the JSON text of an error. */
export function claimOutbox(state, hasWrites) {
  const principal = state.getCurrentPrincipal();
  const bytes = new Uint8Array(getFileLength(OUTBOX_PRINCIPAL_NAME));
  readFile(OUTBOX_PRINCIPAL_NAME, 0, bytes);
  const [recordedPrincipal] = new TextDecoder().decode(bytes).split("\n");
  if (!principal || principal === recordedPrincipal) return;
  if (recordedPrincipal && state.isOtherUser([recordedPrincipal]) && hasWrites()) throw describeOtherUser(principal, `has writes of ${recordedPrincipal}`);
  writeFile(OUTBOX_PRINCIPAL_NAME, 0, new TextEncoder().encode(`${principal}\n`));
  flushFile(OUTBOX_PRINCIPAL_NAME);
}

/** Returns the JSON text of the error for a tab whose token has `principal`. */
export function describeOtherUser(principal, cause) {
  return formatError("ReplicaLocked", `the token states ${principal}, but the replica ${cause}; pass another \`name\` for each user. ${RENEWAL_ADVICE}`);
}
