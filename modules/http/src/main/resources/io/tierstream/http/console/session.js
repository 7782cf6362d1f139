// The token stays in the tab's session storage, and is never a cookie or part of a URL. Each node has storage of its own,
// which a sign-out on another cannot clear, so the token lasts only through reloads, and not through leaving the page.

import { addSubmitListener, getElement, getInput, getTypedElement } from "./dom.js";

const TOKEN_KEY = "tierstream-token";

export function findToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

/** @param {string} reason why the present token was refused */
export function showSignIn(reason) {
  getTypedElement("event-dialog", HTMLDialogElement).close();
  getElement("content").hidden = true;
  getElement("health").hidden = true;
  getElement("sign-in").hidden = false;
  getElement("sign-in-error").textContent = findToken() === null ? "" : reason;
}

function signOut() {
  sessionStorage.removeItem(TOKEN_KEY);
  location.reload();
}

export function setUpSession() {
  const [navigation] = performance.getEntriesByType("navigation");
  if (!(navigation instanceof PerformanceNavigationTiming && navigation.type === "reload")) {
    sessionStorage.removeItem(TOKEN_KEY);
  }
  addEventListener("pageshow", (event) => {
    if (event.persisted && findToken() !== null) {
      getElement("content").hidden = true;
      signOut();
    }
  });
  getElement("sign-out").hidden = findToken() === null;
  getElement("sign-out").addEventListener("click", signOut);
  addSubmitListener("sign-in", () => {
    sessionStorage.setItem(TOKEN_KEY, getInput("token").value.trim());
    location.reload();
  });
}
