// A React page for `scenarios.test.js`.

import { useQuery } from "lazypage/react";
import { StrictMode, createElement, useState } from "react";
import { createRoot } from "react-dom/client";

/** Each distinct state that has been rendered. */
export const renderedTexts = [];

function Job({ replica }) {
  const [id, setId] = useState(1);
  const { rows, readToken, isLoading } = useQuery(replica, "SELECT id, status FROM job WHERE id = ?", [id]);
  const text = `${id}: ${isLoading ? "loading" : rows[0]}`;
  if (text !== renderedTexts.at(-1)) renderedTexts.push(text);
  const finishJob = () => replica.queue("UPDATE job SET status = 'done' WHERE id = ?", [id], { basedOn: readToken });
  return createElement("p", null, text, createElement("button", { onClick: finishJob }, "Finish"), createElement("button", { onClick: () => setId(id + 1) }, "Next"));
}

function InvalidQuery({ replica }) {
  return createElement("p", null, useQuery(replica, "SELECT ?", [undefined]).error.kind);
}

export let openWatchCount = 0;

export function renderPage(replica) {
  const watch = replica.watch.bind(replica);
  replica.watch = (...watchArguments) => {
    const { close } = watch(...watchArguments);
    openWatchCount += 1;
    return { close: () => (close(), (openWatchCount -= 1)) };
  };
  const root = createRoot(document.body.appendChild(document.createElement("div")));
  root.render(createElement(StrictMode, null, createElement(Job, { replica }), createElement(InvalidQuery, { replica })));
  return root;
}
