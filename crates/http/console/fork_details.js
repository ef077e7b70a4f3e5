// One fork: its lease, its disk usage, and how it differs from its parent.

import { callApi } from "./api.js";
import { createPreview } from "./blob.js";
import { createErrorNotice, createViewUrl, html, setChildren, showDialog } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatQuantity, formatTime } from "./format.js";
import { showPromotionDialog } from "./promotion.js";

const DIFF_QUERY = { own_only: true, partition_limit: 10, record_limit: 4, max_value_bytes: 200 };

function createProperties(fork) {
  const lease =
    fork.expires_at_ms === null
      ? "No expiry"
      : `${formatDuration(fork.lease_ms)} after each use, such as showing these changes`;
  const facts = {
    Parent: `${fork.parent_name} (${fork.mode})`,
    Owner: fork.owner,
    Created: `${formatTime(fork.created_at_ms).slice(0, 19)} UTC`,
    Lease: lease,
    Pinned: `${formatBytes(fork.pinned_bytes)} past retention`,
    "Own data": formatBytes(fork.tail_bytes),
    "Drop frees": formatBytes(fork.exclusive_bytes),
  };
  return [
    html(
      "dl",
      {},
      Object.entries(facts).map(([term, text]) => [
        html("dt", {}, term),
        html("dd.text", {}, text),
      ]),
    ),
    fork.is_stopped &&
      html(
        "div.notice.warning",
        {},
        `Stopped by disk pressure: the fork receives no more records of ${fork.root_topic}.`,
      ),
    fork.throttle.reasons.map((reason) => html("div.notice.warning", {}, `Throttled: ${reason}`)),
  ];
}

function createDiffLines(side, color, sign) {
  const createLine = ({ key, value }) =>
    html(`div.change.${color}`, {}, sign, createPreview(key), createPreview(value));
  const remainingCount = side.offset_count - side.records.length;
  return [
    side.records.map(createLine),
    remainingCount > 0 &&
      html(
        `div.change.${color}`,
        {},
        sign,
        html("span.muted", {}, formatQuantity(remainingCount, "more offset")),
      ),
  ];
}

function createDiff(diff) {
  const createHunk = ({ partition, fork_offset: offset, fork, parent }) => {
    const href = createViewUrl("records", {
      name: diff.name,
      partition,
      offset: Math.max(offset, 0),
    });
    const heading = html(
      "a",
      { href },
      `Partition ${partition}, from offset ${formatCount(offset)}`,
    );
    return html(
      "div.hunk",
      {},
      heading,
      createDiffLines(fork, "fork", "+"),
      parent && createDiffLines(parent, "production", "parent"),
    );
  };
  const parentText = diff.is_parent_readable
    ? `${formatQuantity(diff.parent_offset_count, "offset")} in the parent since`
    : "Parent dropped or not readable";
  return [
    html(
      "div.legend",
      {},
      html("span", {}, html("i.dot.fork"), formatQuantity(diff.fork_offset_count, "own offset")),
      html("span", {}, html("i.dot.production"), parentText),
    ),
    diff.has_edits &&
      html("div.notice.warning", {}, "The fork also has edits of the records that it inherits."),
    diff.partitions.map(createHunk),
    diff.next_partition !== null && html("p.muted", {}, "More partitions have own records."),
  ];
}

/** `actions` has the callbacks `close()`, `createChild(parentIdPromise)` and `reload(selectedName, message)`. */
export function showForkDetails(container, name, signal, actions) {
  const [facts, diff] = [html("div.stack"), html("div.stack")];
  const description = callApi(["forks", name], { signal });
  // Each request means the fork that is shown, even if its name is reused meanwhile.
  const callFork = async (path, options) =>
    callApi(["forks", name, ...path], { ...options, expectedId: (await description).id });
  const shownDiff = callFork(["diff"], { query: DIFF_QUERY, signal });
  const fillWith = (element, promise) =>
    promise.catch(createErrorNotice).then((content) => setChildren(element, content));
  const renewFork = () =>
    fillWith(
      facts,
      callFork(["renew"], { method: "POST" }).then(() => actions.reload(name)),
    );
  const createChild = () => actions.createChild(description.then(({ id }) => id));
  const promoteFork = () =>
    showPromotionDialog(name, callFork, shownDiff, (message) => actions.reload(name, message));
  const confirmDrop = () => {
    // Only the fork of a branch has a colon in its name.
    const [branchName, topicName] = name.split(":");
    const text = html(
      "p",
      {},
      topicName && html("b", {}, `The branch ${branchName} loses its topic ${topicName}. `),
      "This cannot be undone. Its parent and its children stay whole, so those of its own records that a child inherits stay too.",
    );
    showDialog(`Drop ${name}?`, text, html("button.danger", {}, "Drop fork"), async () => {
      await callFork([], { method: "DELETE" });
      actions.reload(null);
    });
  };
  setChildren(
    container,
    html(
      "div.heading",
      {},
      html("h2.text", {}, name),
      html("button.close", { onclick: actions.close, "aria-label": "Close" }, "×"),
    ),
    html(
      "div.actions",
      {},
      html("a.button", { href: createViewUrl("records", { name }) }, "Browse"),
      html("button", { onclick: createChild }, "Fork"),
      html("button", { onclick: renewFork }, "Renew"),
      html("button", { onclick: promoteFork }, "Promote"),
      html("button.danger", { onclick: confirmDrop }, "Drop"),
    ),
    facts,
    html("h2", {}, "Changes"),
    diff,
  );
  fillWith(facts, description.then(createProperties));
  fillWith(diff, shownDiff.then(createDiff));
}
