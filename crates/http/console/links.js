// The lag of linked topics, and their stopped partitions.

import { createMeter, createTable, html } from "./dom.js";
import { formatCount, formatDuration, formatQuantity } from "./format.js";

const STATE_TONES = { following: "good", stopped: "bad" };

function createStateCell({ state, copied_count, lag }) {
  const share = copied_count / Math.max(1, copied_count + lag);
  return [
    html(`span.badge.${STATE_TONES[state] ?? "warning"}`, {}, state.replace("_", " ")),
    state === "first_copy" && [` ${Math.floor(100 * share)}%`, createMeter(share, "Copied")],
  ];
}

function createStopNotice({ name, partitions }) {
  if (partitions.length === 0) return null;
  const [{ partition, stop_reason }] = partitions;
  const summary = `${name} has ${formatQuantity(partitions.length, "stopped partition")}.`;
  return html("div.notice.bad", {}, `${summary} Partition ${partition}: ${stop_reason}`);
}

export function createLinkCard({ links }) {
  const createRows = ({ name, source, topics }) =>
    topics.map((topic) => [
      topic.name,
      name,
      html("code", { title: source }, source.split(",")[0]),
      createStateCell(topic),
      ["not_started", "unavailable"].includes(topic.state) ? "Unknown" : formatCount(topic.lag),
      topic.lag_ms === null ? "–" : formatDuration(topic.lag_ms),
    ]);
  const headings = ["Topic", "Link", "Source", "State", "Lag>", "Behind>"];
  return html(
    "section.card.scroll",
    {},
    html("h2", {}, "Linked topics"),
    createTable(headings, links.flatMap(createRows)),
    links.flatMap((link) => link.topics).map(createStopNotice),
  );
}
