// Signs in, and shows the view that the address names.

import { callApi, getToken, isRetriable, setToken } from "./api.js";
import { createErrorNotice, createField, html, setChildren } from "./dom.js";
import { showForks } from "./forks.js";
import { rememberNodes } from "./nodes.js";
import { showOverview } from "./overview.js";
import { showRecords } from "./records.js";

const RETRY_INTERVAL_MS = 1000;
const VIEWS = new Map([
  ["overview", showOverview],
  ["forks", showForks],
  ["records", showRecords],
]);

const main = document.querySelector("main");
const principalElement = document.querySelector("#principal");
let viewController = new AbortController();

/** Cancels the dialog, the requests and the timers of the previous view. */
function resetView() {
  document.querySelector("dialog")?.close();
  viewController.abort();
  viewController = new AbortController();
  return viewController.signal;
}

function showView() {
  const [path, query] = location.hash.slice("#/".length).split("?");
  const name = VIEWS.has(path) ? path : "overview";
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.hash === `#/${name}` ? "page" : null;
  }
  main.className = name;
  VIEWS.get(name)(main, Object.fromEntries(new URLSearchParams(query)), resetView());
}

function useToken(token) {
  setToken(token);
  startSession();
}

function showSignIn() {
  const wasRefused = getToken() !== null;
  const handleSubmit = (event) => {
    event.preventDefault();
    useToken(event.target.token.value.trim());
  };
  resetView();
  setToken(null);
  setChildren(principalElement);
  main.className = "sign-in";
  const form = html(
    "form.card",
    { onsubmit: handleSubmit },
    html("h1", {}, "Sign in"),
    html(
      "p.muted",
      {},
      "Paste the token that ",
      html("code", {}, "forklog user create"),
      " printed.",
    ),
    createField("Token", "token", { type: "password", required: "", pattern: "\\s*[!-~]+\\s*" }),
    wasRefused && html("div.notice.bad", { role: "alert" }, "The token is wrong or was revoked."),
    html("button.primary", {}, "Sign in"),
  );
  setChildren(main, form);
  form.token.focus();
}

async function startSession() {
  const signal = resetView();
  try {
    const { name, role } = await callApi(["principal"], { signal });
    const signOut = getToken() && html("button", { onclick: () => useToken(null) }, "Sign out");
    setChildren(principalElement, getToken() && name, html("span.badge", {}, role), signOut);
    showView();
    // A view reports its own errors.
    callApi(["cluster"]).then(rememberNodes, () => {});
  } catch (error) {
    if (error.code !== "unauthenticated") setChildren(main, createErrorNotice(error));
    if (isRetriable(error)) setTimeout(() => signal.aborted || startSession(), RETRY_INTERVAL_MS);
  }
}

addEventListener("unauthenticated", showSignIn);
addEventListener("hashchange", () => (principalElement.firstChild ? showView() : startSession()));
startSession();
