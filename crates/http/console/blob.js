// Shows a key, a value or a header: a string, {base64}, or null.

import { html } from "./dom.js";

const PREVIEW_LENGTH = 300;
const BYTES_PER_LINE = 16;
/** A larger document stays plain, since each token is an element. */
const MAX_FORMATTED_LENGTH = 50_000;
const MAX_INDENT_LEVEL = 20;
const JSON_TOKEN = /"(?:[^"\\]|\\.)*"|\{\s*\}|\[\s*\]|[{}[\],:]|[^\s{}[\],:"]+/g;
/** These have no glyph, or reorder the text around them. */
const INVISIBLE_CHARACTER = /(?![\t\n\r])[\p{Cc}\p{Bidi_Control}]/u;

function isPlainText(blob) {
  return typeof blob === "string" && !INVISIBLE_CHARACTER.test(blob);
}

function decodeBytes(blob) {
  if (typeof blob === "string") return new TextEncoder().encode(blob);
  return Uint8Array.from(atob(blob.base64), (character) => character.charCodeAt(0));
}

/** Parses pairs of hexadecimal digits, as a preview shows them. */
export function parseHex(text) {
  return Uint8Array.from(text.match(/[0-9a-f]{2}/gi) ?? [], (pair) => parseInt(pair, 16));
}

function formatHex(bytes) {
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join(" ");
}

function formatHexDump(bytes) {
  const lines = [];
  for (let start = 0; start < bytes.length; start += BYTES_PER_LINE) {
    const line = bytes.subarray(start, start + BYTES_PER_LINE);
    const text = String.fromCharCode(...line).replace(/[^ -~]/g, ".");
    lines.push(
      `${start.toString(16).padStart(6, "0")}  ${formatHex(line).padEnd(3 * BYTES_PER_LINE)} ${text}`,
    );
  }
  return lines.join("\n");
}

/** Indents the tokens themselves, since parsing would round large numbers and merge keys. */
function formatJson(text) {
  let level = 0;
  const breakLine = (step) => `\n${"  ".repeat(Math.min((level += step), MAX_INDENT_LEVEL))}`;
  return text.match(JSON_TOKEN).map((token, index, tokens) => {
    if (token === "{" || token === "[") return token + breakLine(1);
    if (token === "}" || token === "]") return breakLine(-1) + token;
    if (token === ",") return token + breakLine(0);
    if (token === ":") return ": ";
    return html(tokens[index + 1] === ":" ? "span.muted" : "span.literal", {}, token);
  });
}

function isJsonDocument(text) {
  try {
    return text.length <= MAX_FORMATTED_LENGTH && typeof JSON.parse(text) === "object";
  } catch {
    return false;
  }
}

/** One line. */
export function createPreview(blob) {
  if (blob === null) return html("span.muted", {}, "null");
  if (typeof blob === "string") {
    const escapeCharacter = (text) => `\\u${text.charCodeAt(0).toString(16).padStart(4, "0")}`;
    const pattern = new RegExp(INVISIBLE_CHARACTER, "gu");
    return html("code.text", {}, blob.slice(0, PREVIEW_LENGTH).replace(pattern, escapeCharacter));
  }
  const hex = formatHex(decodeBytes(blob).subarray(0, PREVIEW_LENGTH / 3));
  return html("code.text", {}, html("span.badge", {}, "binary"), hex);
}

export function createFullView(blob) {
  if (blob === null) return createPreview(blob);
  if (!isPlainText(blob)) return html("pre", {}, formatHexDump(decodeBytes(blob)));
  return html("pre", {}, isJsonDocument(blob) ? formatJson(blob) : blob);
}
