// `lazypage/react`. `react.d.ts` documents it.

import { useEffect, useState } from "react";
import { encodeJson } from "../encoding.js";

const LOADING = Object.freeze({ rows: undefined, columns: undefined, readToken: undefined, error: undefined, isLoading: true });

export function useQuery(replica, sql, parameters = [], { confirmedOnly = false } = {}) {
  // Each render may pass new objects with the same values.
  const key = encodeJson([sql, parameters, confirmedOnly]);
  const [latest, setLatest] = useState(undefined);
  useEffect(() => {
    let state = /** @type {object} */ (LOADING);
    const updateState = (fields) => setLatest({ replica, key, state: (state = { ...state, ...fields, isLoading: false }) });
    const onResult = ({ rows, columns, readToken }) => updateState({ rows, columns, readToken, error: undefined });
    const watch = replica.watch(sql, parameters, onResult, { confirmedOnly, onError: (error) => updateState({ error }) });
    return () => {
      watch.close();
      setLatest(undefined);
    };
  }, [replica, key]);
  // The rows of earlier parameters must never be shown as those of the current ones.
  return latest?.replica === replica && latest.key === key ? latest.state : LOADING;
}
