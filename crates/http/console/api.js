// The node's JSON API. A token lasts as long as the browser's tab.

const TOKEN_KEY = "forklog-token";

/** Above the time for which a node delays a request. */
const READ_TIMEOUT_MS = 12_000;
const RETRY_INTERVAL_MS = 1000;

let clockOffsetMs = 0;

/** By the node's clock, to a second. The browser's can be wrong. */
export function getNodeTimeMs() {
  return Date.now() + clockOffsetMs;
}

export class ApiError extends Error {
  constructor({ code, message, hint }) {
    super(message);
    Object.assign(this, { code, hint });
  }
}

export function isRetriable(error) {
  return !(error instanceof ApiError) || ["unavailable", "throttled"].includes(error.code);
}

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

export function setToken(token) {
  if (token) sessionStorage.setItem(TOKEN_KEY, token);
  else sessionStorage.removeItem(TOKEN_KEY);
}

/** A Uint8Array is sent as its bytes. Empty values are left out. */
function encodeQuery(query) {
  const encodeByte = (byte) => `%${byte.toString(16).padStart(2, "0")}`;
  const encodeValue = (value) =>
    value instanceof Uint8Array
      ? Array.from(value, encodeByte).join("")
      : encodeURIComponent(value);
  const pairs = Object.entries(query).filter(([, value]) => value != null && value !== "");
  return pairs.map(([name, value]) => `${name}=${encodeValue(value)}`).join("&");
}

/** A timestamp that a number would round stays text. */
function keepLargeTimestamp(key, value, context) {
  return key === "timestamp_ms" && !Number.isSafeInteger(value)
    ? (context?.source ?? value)
    : value;
}

export function generateRequestId() {
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}

/**
 * `path` is a list of segments under /v1. With `expectedId`, the request does not reach a newer
 * fork of the same name. With `requestId`, a creation fails if another one has taken the name.
 */
export async function callApi(path, options = {}) {
  const { method = "GET", query = {}, body, signal, expectedId, requestId } = options;
  const url = `v1/${path.map(encodeURIComponent).join("/")}?${encodeQuery(query)}`;
  const headers = { "X-Client-Id": "console" };
  if (getToken()) headers.Authorization = `Bearer ${getToken()}`;
  if (expectedId !== undefined) headers["Forklog-Expected-Id"] = expectedId;
  if (requestId !== undefined) headers["Forklog-Request-Id"] = requestId;
  const response = await fetch(url, { method, headers, body: JSON.stringify(body), signal });
  // The header is rounded down, and no lease should appear longer than it is.
  clockOffsetMs = Date.parse(response.headers.get("Date")) + 1000 - Date.now() || 0;
  if (response.status === 204) return null;
  const content = JSON.parse(await response.text(), keepLargeTimestamp);
  if (!content.error) return content;
  if (response.status === 401) dispatchEvent(new Event("unauthenticated"));
  throw new ApiError(content.error);
}

/** Returns `signal` with a timeout, since a node that hangs keeps its connections open. */
export function addTimeout(signal, timeoutMs) {
  const controller = new AbortController();
  const error = new Error(`No response within ${timeoutMs / 1000} s`);
  setTimeout(() => controller.abort(error), timeoutMs);
  return AbortSignal.any([signal, controller.signal]);
}

/** Calls `showError` with each error that can pass, and with nothing after a later success. */
export async function readUntilAnswered(path, options, showError) {
  const { signal, timeoutMs = READ_TIMEOUT_MS } = options;
  for (let hasFailed = false; ; hasFailed = true) {
    try {
      const content = await callApi(path, { ...options, signal: addTimeout(signal, timeoutMs) });
      if (hasFailed) showError();
      return content;
    } catch (error) {
      if (!isRetriable(error) || signal.aborted) throw error;
      showError(error);
      await new Promise((resolve) => setTimeout(resolve, RETRY_INTERVAL_MS));
    }
  }
}

/** Repeats `refresh` until `signal` aborts, except while the tab is hidden. */
export async function pollWhileVisible(signal, intervalMs, refresh) {
  for (let isFirst = true; !signal.aborted; isFirst = false) {
    if (isFirst || !document.hidden) await refresh();
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}
