// The node's JSON API. A token lasts as long as the browser's tab.

const TOKEN_KEY = "forklog-token";

export class ApiError extends Error {
  constructor({ code, message, hint }) {
    super(message);
    Object.assign(this, { code, hint });
  }
}

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

export function setToken(token) {
  if (token) sessionStorage.setItem(TOKEN_KEY, token);
  else sessionStorage.removeItem(TOKEN_KEY);
}

/**
 * `path` is a list of segments under /v1. Empty values of `query` are left out. With
 * `expectedId`, the request does not reach a newer fork of the same name.
 */
export async function callApi(path, { method = "GET", query = {}, body, signal, expectedId } = {}) {
  const pairs = Object.entries(query).filter(([, value]) => value != null && value !== "");
  const url = `v1/${path.map(encodeURIComponent).join("/")}?${new URLSearchParams(pairs)}`;
  const headers = { "X-Client-Id": "console" };
  if (getToken()) headers.Authorization = `Bearer ${getToken()}`;
  if (expectedId !== undefined) headers["Forklog-Expected-Id"] = expectedId;
  const response = await fetch(url, { method, headers, body: JSON.stringify(body), signal });
  if (response.status === 204) return null;
  const content = await response.json();
  if (!content.error) return content;
  if (response.status === 401) dispatchEvent(new Event("unauthenticated"));
  throw new ApiError(content.error);
}

/** Returns `signal` with a timeout, since a node that hangs keeps its connections open. */
export function addTimeout(signal, timeoutMs) {
  const controller = new AbortController();
  const error = new Error(`The node did not respond within ${timeoutMs / 1000} s`);
  setTimeout(() => controller.abort(error), timeoutMs);
  return AbortSignal.any([signal, controller.signal]);
}

/** Repeats `refresh` until `signal` aborts, except while the tab is hidden. */
export async function pollWhileVisible(signal, intervalMs, refresh) {
  for (let isFirst = true; !signal.aborted; isFirst = false) {
    if (isFirst || !document.hidden) await refresh();
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}
