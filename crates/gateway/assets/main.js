// Signs in, selects a view from the URL fragment, and refreshes it.

import { UnauthorizedError, hasToken, removeToken, storeToken } from "./api.js";
import { updateChildren } from "./elements.js";
import { downloadVersion, renderPath } from "./files.js";
import { renderOverview } from "./overview.js";

const REFRESH_INTERVAL_MS = 2000;

const view = document.querySelector("main");
const errorMessage = document.querySelector("#error");
const signInForm = document.querySelector("#sign-in");
const signOutButton = document.querySelector("#sign-out");

/** Counts the calls of `refreshView`, so that an outdated one discards its result. */
let refreshCount = 0;
let refreshTimer;

function showError(error) {
  errorMessage.hidden = !error;
  errorMessage.textContent = error?.message ?? "";
  view.classList.toggle("outdated", Boolean(error));
}

function showSignInState() {
  signInForm.hidden = hasToken();
  signOutButton.hidden = !hasToken();
  if (!hasToken()) view.replaceChildren();
}

/** A fragment that starts with a slash is a path. Any other selects the overview. */
async function renderView() {
  const isPath = location.hash.startsWith("#/");
  document.querySelector("#overview-link").classList.toggle("selected", !isPath);
  document.querySelector("#files-link").classList.toggle("selected", isPath);
  return isPath ? renderPath(decodeURIComponent(location.hash.slice(1))) : renderOverview();
}

async function refreshView() {
  const refreshNumber = ++refreshCount;
  clearTimeout(refreshTimer);
  showSignInState();
  if (!hasToken()) return;
  const [{ value: elements, reason: error }] = await Promise.allSettled([renderView()]);
  if (refreshNumber !== refreshCount) return;
  if (elements) updateChildren(view, elements);
  if (error instanceof UnauthorizedError) removeToken();
  showError(error);
  showSignInState();
  refreshTimer = setTimeout(refreshView, REFRESH_INTERVAL_MS);
}

signInForm.addEventListener("submit", (event) => {
  event.preventDefault();
  storeToken(signInForm.elements.token.value.trim());
  signInForm.reset();
  refreshView();
});
signOutButton.addEventListener("click", () => {
  removeToken();
  refreshView();
});
view.addEventListener("click", ({ target }) => {
  const { path, version } = target.dataset;
  if (version) downloadVersion(path, version).catch(showError);
});
window.addEventListener("hashchange", () => {
  view.replaceChildren();
  refreshView();
});
refreshView();
