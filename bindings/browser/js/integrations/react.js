// `lazypage/react`. `react.d.ts` documents it.

import { useEffect, useState } from "react";
import { encodeJson } from "../encoding.js";

const LOADING = Object.freeze({ rows: undefined, columns: undefined, readToken: undefined, error: undefined, isLoading: true });

/** Each render may pass new objects with the same values. An exception of a render would unmount the whole tree. */
function computeKey(query) {
  try {
    return { key: encodeJson(query) };
  } catch (error) {
    return { key: undefined, error };
  }
}

export function useQuery(replica, sql, parameters = [], { confirmedOnly = false } = {}) {
  const { key, error: parameterError } = computeKey([sql, parameters, confirmedOnly]);
  const [latest, setLatest] = useState(undefined);
  useEffect(() => {
    if (key === undefined) return undefined;
    let state = /** @type {object} */ (LOADING);
    const updateState = (fields) => setLatest({ replica, key, state: (state = { ...state, ...fields, isLoading: false }) });
    const onResult = ({ rows, columns, readToken }) => updateState({ rows, columns, readToken, error: undefined });
    const watch = replica.watch(sql, parameters, onResult, { confirmedOnly, onError: (error) => updateState({ error }) });
    return () => {
      watch.close();
      setLatest(undefined);
    };
  }, [replica, key]);
  if (key === undefined) return { ...LOADING, error: parameterError, isLoading: false };
  // The rows of earlier parameters must never be shown as those of the current ones.
  return latest?.replica === replica && latest.key === key ? latest.state : LOADING;
}
