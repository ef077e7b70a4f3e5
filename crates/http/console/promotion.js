// Promotes a fork, after a dry run whose result the user has seen.

import { createPreview } from "./blob.js";
import { createErrorNotice, html, setChildren, showDialog } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";

const MAX_LISTED_CONFLICTS = 8;
const STATUS_TONES = {
  promoted: "good",
  ready: "good",
  refused: "bad",
  partial: "bad",
  promoted_with_conflict: "bad",
  incomplete: "warning",
};

function createReport({ status, message, partitions, conflict_count: conflictCount }) {
  // The first conflict of each partition comes before the second of any.
  const conflicts = partitions
    .flatMap(({ partition, conflicts }) =>
      conflicts.map((conflict, rank) => ({ ...conflict, partition, rank })),
    )
    .sort((a, b) => a.rank - b.rank)
    .slice(0, MAX_LISTED_CONFLICTS);
  const createConflict = ({ key, partition, parent_offset }) =>
    html(
      "div.change.bad",
      {},
      createPreview(key),
      `changed in the parent at partition ${partition}, offset ${formatCount(parent_offset)}`,
    );
  const remainingCount = conflictCount - conflicts.length;
  return [
    html(`div.notice.${STATUS_TONES[status]}`, {}, message),
    conflicts.map(createConflict),
    remainingCount > 0 && html("p.muted", {}, `${formatCount(remainingCount)} more`),
  ];
}

/** `shownDiff` is the promise of the diff that the user sees. `reloadFork` replaces that. */
export async function showPromotionDialog(name, callFork, shownDiff, reloadFork) {
  const promoteFork = (body) => callFork(["promote"], { method: "POST", body });
  const content = html("div.stack", {}, html("p.muted", {}, "Checking for conflicts…"));
  const button = html("button.primary", { disabled: "" }, "Promote");
  let reviewedCount;
  showDialog(`Promote ${name}?`, content, button, async () => {
    const report = await promoteFork({ expected_record_count: reviewedCount });
    setChildren(content, createReport(report));
    if (report.status !== "promoted") return false;
    reloadFork(report.message);
  });
  try {
    const report = await promoteFork({ dry_run: true });
    reviewedCount = (await shownDiff).fork_offset_count;
    const ownCount =
      report.promoted_record_count +
      report.skipped_record_count +
      report.pending_record_count +
      report.pending_hole_count;
    if (report.status === "ready" && ownCount !== reviewedCount) {
      const text = `The fork has ${formatQuantity(ownCount, "own offset")}, but the changes showed ${formatCount(reviewedCount)}. Review them again.`;
      setChildren(content, html("div.notice.warning", {}, text));
      return reloadFork();
    }
    button.disabled = report.status !== "ready";
    const records = formatQuantity(report.pending_record_count, "record");
    const effect = `Appends ${records} to ${report.parent_name}. This cannot be undone.`;
    setChildren(content, createReport(report), !button.disabled && html("p", {}, effect));
  } catch (error) {
    setChildren(content, createErrorNotice(error));
  }
}
