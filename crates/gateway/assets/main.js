// Signs in, selects a view from the URL fragment, and refreshes it.

import { UnauthorizedError, hasToken, removeToken, storeToken } from "./api.js";
import { updateChildren } from "./elements.js";
import { downloadVersion, renderPath } from "./files.js";
import { applyFilter } from "./listings.js";
import { renderOverview } from "./overview.js";
import { findReportError, reportEvents, trackReports } from "./reports.js";

/** The view is also rendered without a response, so that it shows when reports become stale. */
const REFRESH_INTERVAL_MS = 1000;

const view = document.querySelector("main");
const errorMessage = document.querySelector("#error");
const signInForm = document.querySelector("#sign-in");
const signOutButton = document.querySelector("#sign-out");

/** The failure of a sign-in or download. It is shown until the user's next action. */
let actionError;

/** A fragment that starts with a slash is a path. Any other selects the overview. */
function renderView() {
  if (!hasToken()) return [];
  const isPath = location.hash.startsWith("#/");
  document.querySelector("#overview-link").classList.toggle("selected", !isPath);
  document.querySelector("#files-link").classList.toggle("selected", isPath);
  if (!isPath) return renderOverview();
  return renderPath(decodeURIComponent(location.hash.slice(1).split("?")[0]));
}

function refreshView() {
  let renderError;
  try {
    updateChildren(view, trackReports(renderView));
  } catch (error) {
    renderError = error;
    view.replaceChildren();
  }
  const error = renderError ?? actionError ?? findReportError();
  errorMessage.hidden = !error;
  updateChildren(errorMessage, [new Text(error?.message)]);
  signInForm.hidden = hasToken();
  signOutButton.hidden = !hasToken();
}

function finishAction(error) {
  if (error instanceof UnauthorizedError) removeToken();
  actionError = error;
  refreshView();
}

signInForm.addEventListener("submit", (event) => {
  event.preventDefault();
  storeToken(signInForm.elements.token.value.trim());
  signInForm.reset();
  finishAction();
});
signOutButton.addEventListener("click", () => {
  removeToken();
  finishAction();
});
view.addEventListener("click", ({ target }) => {
  if (target.dataset.version) downloadVersion(target.dataset).then(finishAction, finishAction);
});
view.addEventListener("input", ({ target }) => {
  applyFilter(target);
  refreshView();
});
window.addEventListener("hashchange", () => finishAction());
reportEvents.addEventListener("response", ({ detail: error }) =>
  error instanceof UnauthorizedError ? finishAction(error) : refreshView(),
);
setInterval(refreshView, REFRESH_INTERVAL_MS);
refreshView();
