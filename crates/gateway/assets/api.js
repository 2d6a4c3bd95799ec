// Requests to the gateway. The token stays in the session storage of the browser tab.

const TOKEN_KEY = "token";
/** Exceeds the 60 s after which the gateway by default reports an unavailable cluster itself. */
const REQUEST_TIMEOUT_MS = 75_000;

export class UnauthorizedError extends Error {}

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;
export const storeToken = (token) => sessionStorage.setItem(TOKEN_KEY, encodeURI(token));
export const removeToken = () => sessionStorage.removeItem(TOKEN_KEY);

export const encodePath = (path) => path.split("/").map(encodeURIComponent).join("/");

export async function fetchJson(resource, path = "", parameters = {}, ...abortSignals) {
  const url = `/api/${resource}${encodePath(path)}?${new URLSearchParams(parameters)}`;
  const headers = { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` };
  const signal = AbortSignal.any([AbortSignal.timeout(REQUEST_TIMEOUT_MS), ...abortSignals]);
  const response = await fetch(url, { headers, signal }).catch((cause) => {
    throw new Error(`The gateway does not answer: ${cause.message}`);
  });
  const body = await response.json();
  if (response.status === 401) throw new UnauthorizedError(body.error);
  if (!response.ok) throw new Error(body.error);
  return body;
}
