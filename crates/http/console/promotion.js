// Promotes a fork, after a dry run whose result the user has seen.

import { createPreview } from "./blob.js";
import { createErrorNotice, html, setChildren, showDialog } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";

const MAX_LISTED_CONFLICTS = 8;
const STATUS_TONES = { promoted: "good", ready: "good", refused: "bad", incomplete: "warning" };

function createReport({ status, message, partitions }) {
  const conflicts = partitions.flatMap((entry) => entry.conflicts).slice(0, MAX_LISTED_CONFLICTS);
  const createConflict = ({ key, parent_offset }) =>
    html(
      "div.change.bad",
      {},
      createPreview(key),
      `changed in the parent at offset ${formatCount(parent_offset)}`,
    );
  return [html(`div.notice.${STATUS_TONES[status]}`, {}, message), conflicts.map(createConflict)];
}

export async function showPromotionDialog(name, callFork, onPromotion) {
  const promoteFork = (body) => callFork(["promote"], { method: "POST", body });
  const content = html("div.stack", {}, html("p.muted", {}, "Checking for conflicts…"));
  const button = html("button.primary", { disabled: "" }, "Promote");
  let reviewedCount;
  showDialog(`Promote ${name}?`, content, button, async () => {
    const report = await promoteFork({ expected_record_count: reviewedCount });
    setChildren(content, createReport(report));
    if (report.status !== "promoted") return false;
    onPromotion();
  });
  try {
    const report = await promoteFork({ dry_run: true });
    reviewedCount = report.promoted_record_count + report.pending_record_count;
    button.disabled = report.status !== "ready";
    const effect = `Appends ${formatQuantity(report.pending_record_count, "record")} to ${report.parent_name}. This cannot be undone.`;
    setChildren(content, createReport(report), !button.disabled && html("p", {}, effect));
  } catch (error) {
    setChildren(content, createErrorNotice(error));
  }
}
