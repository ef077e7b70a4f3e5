// The fork tree. Only the visible rows exist as elements.

import { callApi, generateRequestId, getNodeTimeMs, readUntilAnswered } from "./api.js";
import {
  createErrorNotice,
  createField,
  createMeter,
  createViewUrl,
  html,
  setChildren,
  showDialog,
} from "./dom.js";
import { showForkDetails } from "./fork_details.js";
import { SORT_ORDERS, listRows } from "./fork_tree.js";
import {
  addTimeZone,
  formatBytes,
  formatClockTime,
  formatCount,
  formatDuration,
  formatQuantity,
} from "./format.js";

/** The same as in views.css. */
const ROW_HEIGHT = 36;
const SPARE_ROW_COUNT = 10;
const MAX_INDENT_LEVEL = 12;
const PAGE_SIZE = 2000;
const USAGE_LIMIT = 100_000;
const USAGE_TIMEOUT_MS = 30_000;
const COLUMNS = ["Name", "Owner", "Partitions", "Lease", "Pinned", "Own data"];

/** As of the listing, since any use after it renews the lease. */
function createLease({ lease_ms, expires_at_ms, listed_at_ms }) {
  if (expires_at_ms === null) return "No expiry";
  const remainingMs = expires_at_ms - listed_at_ms;
  return [formatDuration(remainingMs), createMeter(remainingMs / lease_ms, "Use renews the lease")];
}

function createForkCells({ fork, level }) {
  const formatUsage = (field) => {
    if (!fork.usage) return html("span.muted", { title: "Not measured" }, "?");
    return fork.usage[field] ? formatBytes(fork.usage[field]) : "–";
  };
  const { inherited_partition_count: inheritedCount, partition_count: partitionCount } = fork;
  const name = [
    html("span.text", { title: fork.name }, fork.name),
    fork.mode === "continuous" && html("span.badge.production", {}, "continuous"),
    fork.is_stopped && html("span.badge.warning", {}, "stopped"),
    ((level <= 1 && fork.depth > level) || level > MAX_INDENT_LEVEL) &&
      html("span.badge", {}, `of ${fork.parent_name}`),
    fork.is_topic_dropped && html("span.badge", {}, "of a dropped or hidden topic"),
  ];
  const partitions =
    inheritedCount === partitionCount
      ? "All"
      : `${formatCount(inheritedCount)} of ${formatCount(partitionCount)}`;
  const owner = html("span.text", { title: fork.owner }, fork.owner);
  return [
    name,
    owner,
    partitions,
    createLease(fork),
    formatUsage("pinned_bytes"),
    formatUsage("tail_bytes"),
  ];
}

/** The tree lists a fork under its topic's name, which can be another topic's by now. */
async function markDroppedTopics(forks, signal) {
  const topicForks = forks.filter((fork) => fork.depth === 1);
  for (const [topicId, children] of Map.groupBy(topicForks, (fork) => fork.parent_id)) {
    const path = ["topics", children[0].parent_name, "partitions", 0, "records"];
    const query = { topic_id: topicId, end_offset: 0, low_priority: true };
    const error = await callApi(path, { query, signal }).catch((error) => error);
    children.forEach((fork) => (fork.is_topic_dropped = error.code === "not_found"));
  }
}

class ForkView {
  forks = [];
  rows = [];
  /** Shown while `forks` is empty. */
  emptyText = "Loading…";
  options = { filterText: "", sortOrder: "Name", collapsedKeys: new Set() };
  summary = html("span.muted", { role: "status" });
  listingTime = html("span.muted");
  notice = html("div");
  rowList = html("div.rows", { role: "rowgroup" });
  details = html("aside.card.stack", { hidden: "", "aria-label": "Fork details" });
  viewport = html("div.viewport", { onscroll: () => this.drawRows() }, this.rowList);
  loadController = new AbortController();
  detailsController = new AbortController();

  constructor(main, { name }, signal) {
    this.signal = signal;
    const header = html(
      "div.row.header",
      { role: "row" },
      COLUMNS.map((text) => html("span", { role: "columnheader" }, text)),
    );
    const attributes = {
      role: "treegrid",
      tabindex: 0,
      "aria-label": "Forks",
      onkeydown: (event) => this.handleKey(event),
    };
    const tree = html("section.card.tree", attributes, header, this.viewport);
    setChildren(main, this.createToolbar(), this.notice, html("div.split", {}, tree, this.details));
    addEventListener("resize", () => this.drawRows(), { signal });
    this.loadForks();
    if (name) this.selectFork(name);
  }

  createToolbar() {
    const setOption = (name) => (event) => {
      this.options[name] = event.target.value;
      this.viewport.scrollTop = 0;
      this.updateRows();
    };
    const filter = {
      type: "search",
      placeholder: "Filter by name, owner or topic",
      "aria-label": "Filter",
    };
    const orders = Object.keys(SORT_ORDERS).map((order) => html("option", {}, order));
    return html(
      "div.title",
      {},
      html("h1", {}, "Forks"),
      this.summary,
      this.listingTime,
      html("input.filter", { ...filter, oninput: setOption("filterText") }),
      html("select", { "aria-label": "Order", onchange: setOption("sortOrder") }, orders),
      html("button", { onclick: () => this.reloadForks(this.selectedName) }, "Refresh"),
      html("button.primary", { onclick: () => this.showCreationDialog() }, "New fork"),
    );
  }

  /** The first load shows each page as it arrives. A later one keeps the old list until it ends. */
  async loadForks() {
    this.loadController.abort();
    this.loadController = new AbortController();
    const signal = AbortSignal.any([this.signal, this.loadController.signal]);
    const forks = this.forks.length ? [] : this.forks;
    const showError = (error) => {
      setChildren(this.notice, error && createErrorNotice(error));
      if (!error) return setChildren(this.summary, formatQuantity(forks.length, "fork"));
      setChildren(this.summary, this.forks.length ? "Incomplete or outdated" : "Unknown");
      this.emptyText = "The forks could not be listed.";
      this.drawRows();
    };
    const fetchList = (name, query, timeoutMs) =>
      readUntilAnswered([name], { query, signal, timeoutMs }, showError);
    try {
      setChildren(this.notice);
      let cursor = null;
      do {
        const page = await fetchList("forks", { cursor, limit: PAGE_SIZE });
        this.emptyText = "No forks yet. A new fork takes milliseconds and copies nothing.";
        forks.push(...page.forks.map((fork) => ({ ...fork, listed_at_ms: getNodeTimeMs() })));
        setChildren(this.listingTime, `as of ${formatClockTime(getNodeTimeMs())} UTC`);
        cursor = page.next_cursor;
        setChildren(this.summary, formatQuantity(forks.length, "fork"), cursor && " so far");
        if (!cursor) this.forks = forks;
        if (this.forks === forks) this.updateRows();
      } while (cursor);
      const usage = await fetchList("fork-usage", { limit: USAGE_LIMIT }, USAGE_TIMEOUT_MS);
      const usageByName = new Map(usage.forks.map((entry) => [entry.name, entry]));
      forks.forEach((fork) => (fork.usage = usageByName.get(fork.name)));
      this.updateRows();
      await markDroppedTopics(forks, signal);
      this.drawRows();
    } catch (error) {
      if (!signal.aborted) showError(error);
    }
  }

  updateRows() {
    this.rows = listRows(this.forks, this.options);
    this.rowList.style.height = `${this.rows.length * ROW_HEIGHT}px`;
    this.drawRows();
  }

  drawRows() {
    const { scrollTop, clientHeight } = this.viewport;
    const firstIndex = Math.max(Math.floor(scrollTop / ROW_HEIGHT) - SPARE_ROW_COUNT, 0);
    const endIndex = Math.ceil((scrollTop + clientHeight) / ROW_HEIGHT) + SPARE_ROW_COUNT;
    const rows = this.rows
      .slice(firstIndex, endIndex)
      .map((row, index) => this.createRow(row, firstIndex + index));
    const emptyText = this.forks.length ? "No fork matches the filter." : this.emptyText;
    setChildren(this.rowList, this.rows.length ? rows : html("p.empty", {}, emptyText));
  }

  createRow(row, index) {
    const { key, fork, level, count, isExpanded } = row;
    const toggleRow = (event) => {
      event.stopPropagation();
      if (!this.options.collapsedKeys.delete(key)) this.options.collapsedKeys.add(key);
      this.updateRows();
    };
    const [name, ...cells] = fork
      ? createForkCells(row)
      : [[html("b", {}, key), html("span.badge", {}, formatQuantity(count, "fork"))]];
    const label = isExpanded ? "Collapse" : "Expand";
    const toggle = count
      ? html("button.toggle", { onclick: toggleRow, "aria-label": label })
      : html("span.leaf");
    const style = { paddingLeft: `${12 * Math.min(level, MAX_INDENT_LEVEL)}px` };
    const attributes = {
      role: "row",
      "aria-level": level + 1,
      "aria-expanded": count ? String(isExpanded) : null,
      "aria-selected": String(Boolean(fork) && fork.name === this.selectedName),
      style: { top: `${index * ROW_HEIGHT}px` },
      onclick: fork ? () => this.selectFork(fork.name) : toggleRow,
    };
    const nameCell = html(
      "span",
      { role: "gridcell", style },
      toggle,
      html(`i.dot.${fork ? "fork" : "production"}`),
      name,
    );
    return html(
      "div.row",
      attributes,
      nameCell,
      cells.map((cell) => html("span", { role: "gridcell" }, cell)),
    );
  }

  handleKey(event) {
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    if (!step) return;
    event.preventDefault();
    let index = this.rows.findIndex(({ fork }) => fork && fork.name === this.selectedName) + step;
    while (this.rows[index] && !this.rows[index].fork) index += step;
    if (!this.rows[index]) return;
    const { scrollTop, clientHeight } = this.viewport;
    this.viewport.scrollTop = Math.min(
      Math.max(scrollTop, (index + 1) * ROW_HEIGHT - clientHeight),
      index * ROW_HEIGHT,
    );
    this.selectFork(this.rows[index].fork.name);
  }

  /** A `name` of null closes the details. */
  selectFork(name) {
    this.detailsController.abort();
    this.detailsController = new AbortController();
    this.selectedName = name;
    this.details.hidden = !name;
    history.replaceState(null, "", createViewUrl("forks", { name }));
    this.drawRows();
    if (!name) return;
    showForkDetails(
      this.details,
      name,
      AbortSignal.any([this.signal, this.detailsController.signal]),
      {
        close: () => this.selectFork(null),
        createChild: (parentId) => this.showCreationDialog(name, parentId),
        reload: (selectedName, message) => this.reloadForks(selectedName, message),
      },
    );
  }

  reloadForks(selectedName, successMessage) {
    this.selectFork(selectedName);
    this.loadForks();
    if (successMessage) setChildren(this.notice, html("div.notice.good", {}, successMessage));
  }

  /** `parentId` is a promise of the ID of the fork that is shown as `parent`. */
  showCreationDialog(parent, parentId) {
    const fields = [
      createField("Name", "name", { required: "", placeholder: "what-if" }),
      createField("Parent topic or fork", "parent", { required: "", value: parent }),
      createField("Fork point", "timestamp", { placeholder: "Now, or such as -2h" }),
      createField("Partitions", "partitions", { placeholder: "All, or such as 0-9,42" }),
      html(
        "label",
        {},
        html("span", {}, "Mode"),
        html(
          "select",
          { name: "mode" },
          html("option", {}, "severed"),
          html("option", {}, "continuous"),
        ),
      ),
    ];
    showDialog("New fork", fields, html("button.primary", {}, "Create"), async (values) => {
      const body = Object.fromEntries(Object.entries(values).filter(([, value]) => value));
      body.timestamp = addTimeZone(body.timestamp);
      const expectedId = body.parent === parent ? await parentId : undefined;
      const options = { method: "POST", body, expectedId, requestId: generateRequestId() };
      this.reloadForks((await callApi(["forks"], options)).name);
    });
  }
}

export function showForks(main, parameters, signal) {
  new ForkView(main, parameters, signal);
}
