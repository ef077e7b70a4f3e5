// Builds elements. A string only ever becomes a text node or an attribute, never markup.

import { ApiError } from "./api.js";
import { describeOwnNode, listOtherConsoles } from "./nodes.js";

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const SLOW_REQUEST_MS = 5000;

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name.slice("on".length), value);
    // The content security policy forbids the style attribute, but not the style object.
    else if (name === "style") Object.assign(element.style, value);
    else if (value !== false && value != null) element.setAttribute(name, value);
  }
  return setChildren(element, children);
}

/** `selector` is a tag and its classes, such as "span.badge.fork". */
export function html(selector, attributes = {}, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes.filter(Boolean));
  return fillElement(element, attributes, children);
}

export function svg(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
}

/** Flattens lists, and leaves out `false`, `null` and `undefined`. */
export function setChildren(element, ...children) {
  const nodes = children.flat(Infinity).filter((child) => child !== false && child != null);
  element.replaceChildren(...nodes);
  return element;
}

/** A heading that ends with ">" is that of a column of numbers. */
export function createTable(headings, rows) {
  const getTag = (tag, index) => (headings[index].endsWith(">") ? `${tag}.number` : tag);
  const createHeading = (text, index) => html(getTag("th", index), {}, text.replace(/>$/, ""));
  const createRow = (cells) =>
    html(
      "tr",
      {},
      cells.map((cell, index) => html(getTag("td", index), {}, cell)),
    );
  const head = html("thead", {}, html("tr", {}, headings.map(createHeading)));
  return html("table", {}, head, html("tbody", {}, rows.map(createRow)));
}

export function createField(label, name, attributes = {}) {
  const input = html("input", { name, autocomplete: "off", spellcheck: "false", ...attributes });
  return html("label", {}, html("span", {}, label), input);
}

export function createMeter(share, title) {
  const width = `${100 * Math.min(Math.max(share, 0), 1)}%`;
  return html("span.meter", { title }, html("i", { style: { width } }));
}

function createOutageNotice(tone, detail) {
  const links = listOtherConsoles().map(([name, href]) => html("a.button", { href }, name));
  return html(
    `div.notice.${tone}`,
    { role: "alert" },
    html("strong", {}, `${describeOwnNode()} does not respond`),
    detail,
    links.length > 0 && html("div.consoles", {}, "Open this page on", links),
  );
}

/** Returns nothing for a request that was cancelled by leaving its view. */
export function createErrorNotice(error) {
  if (error.name === "AbortError") return null;
  if (!(error instanceof ApiError)) return createOutageNotice("bad", error.message);
  return html("div.notice.bad", { role: "alert" }, html("strong", {}, error.message), error.hint);
}

/**
 * `submit` gets the values of the form, which stays open if it throws or returns false. A request
 * cannot be revoked, so while `submit` runs the dialog closes only after a warning.
 */
export function showDialog(title, content, button, submit) {
  const notice = html("div");
  const allowCancel = () => {
    const detail = "The request can still take effect, even if you cancel.";
    setChildren(notice, createOutageNotice("warning", detail));
    cancel.disabled = false;
  };
  const handleSubmit = async (event) => {
    event.preventDefault();
    button.disabled = cancel.disabled = true;
    const timer = setTimeout(allowCancel, SLOW_REQUEST_MS);
    let [isDone, errorNotice] = [false, null];
    try {
      isDone = (await submit(Object.fromEntries(new FormData(event.target)))) !== false;
    } catch (error) {
      errorNotice = createErrorNotice(error);
    }
    clearTimeout(timer);
    setChildren(notice, errorNotice);
    button.disabled = cancel.disabled = false;
    if (isDone) dialog.close();
  };
  const handleClose = () => (cancel.disabled ? dialog.showModal() : dialog.remove());
  const cancel = html("button", { type: "button", onclick: () => dialog.close() }, "Cancel");
  const actions = html("div.actions", {}, cancel, button);
  const form = html(
    "form",
    { onsubmit: handleSubmit },
    html("h2", {}, title),
    content,
    notice,
    actions,
  );
  const dialog = html("dialog", { "aria-label": title, onclose: handleClose }, form);
  document.body.append(dialog);
  dialog.showModal();
}

/** Returns the address of a view, without its empty parameters. */
export function createViewUrl(view, parameters = {}) {
  const pairs = Object.entries(parameters).filter(([, value]) => value != null && value !== "");
  return `#/${view}${pairs.length ? "?" : ""}${new URLSearchParams(pairs)}`;
}
