// Builds the page from nodes. Strings only ever become text nodes, and the content security policy forbids HTML sinks.

/**
 * @template {Element} T
 * @param {string} id
 * @param {new () => T} type
 */
export function getTypedElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) {
    throw new Error(`id=${id} is not a ${type.name}`);
  }
  return element;
}

/** @param {string} id */
export function getElement(id) {
  return getTypedElement(id, HTMLElement);
}

/** @param {string} id */
export function getInput(id) {
  return getTypedElement(id, HTMLInputElement);
}

/** @param {string} id */
export function getSelect(id) {
  return getTypedElement(id, HTMLSelectElement);
}

/**
 * @param {string} label
 * @param {() => void} listener
 */
export function createButton(label, listener) {
  return Object.assign(document.createElement("button"), { type: "button", textContent: label, onclick: listener });
}

/**
 * @param {string} href
 * @param {string} label
 */
export function createLink(href, label) {
  return Object.assign(document.createElement("a"), { href, textContent: label });
}

/**
 * @param {string} id
 * @param {() => void} listener
 */
export function addSubmitListener(id, listener) {
  getElement(id).addEventListener("submit", (event) => {
    event.preventDefault();
    listener();
  });
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {(Node | string)[]} children
 */
export function createSvg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...children);
  return element;
}

/**
 * @param {string} id
 * @param {string[]} headings
 * @param {(string | number | Node)[][]} rows
 */
export function showTable(id, headings, rows) {
  const table = document.createElement("table");
  for (const cells of [headings, ...rows]) {
    const row = table.insertRow();
    for (const cell of cells) {
      const element = row.appendChild(document.createElement(cells === headings ? "th" : "td"));
      element.append(cell instanceof Node ? cell : String(cell));
    }
  }
  replaceContent(id, table);
}

/**
 * Moves the keyboard's focus from a replaced link or button to the one at the same index.
 *
 * @param {string} id
 * @param {Node[]} children
 */
export function replaceContent(id, ...children) {
  const parent = getElement(id);
  const listControls = () => [...parent.querySelectorAll("a, button")].filter((node) => node instanceof HTMLElement);
  const focusIndex = listControls().findIndex((control) => control.contains(document.activeElement));
  parent.replaceChildren(...children);
  listControls()[focusIndex]?.focus({ preventScroll: true });
}
