// Small DOM helpers for the job board.

export const getElement = (id) => document.getElementById(id);
export const cloneTemplate = (id) => getElement(id).content.firstElementChild.cloneNode(true);

/** Shows `text` in the element `id`, or hides the element if there is none. */
export function showText(id, text) {
  const element = getElement(id);
  element.hidden = !text;
  if (element.textContent !== text) element.textContent = text ?? "";
}

/**
 * Gives `list` one child for each of `items`, which have a `key`. A child that stays is updated in
 * place, so that it keeps the focus and what the user is typing.
 */
export function updateList(list, items, createChild, updateChild = () => {}) {
  const keys = new Set(items.map((item) => String(item.key)));
  for (const child of [...list.children]) if (!keys.has(child.dataset.key)) child.remove();
  const children = new Map([...list.children].map((child) => [child.dataset.key, child]));
  for (const [index, item] of items.entries()) {
    const child = children.get(String(item.key)) ?? createChild(item);
    child.dataset.key = item.key;
    if (child !== list.children[index]) list.insertBefore(child, list.children[index] ?? null);
    updateChild(child, item);
  }
}
