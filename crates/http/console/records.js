// The record browser: pages of one partition, its live end, or the results of a search.

import { ApiError, readUntilAnswered } from "./api.js";
import { createFullView, createPreview, parseHex } from "./blob.js";
import { createErrorNotice, createField, createViewUrl, html, setChildren } from "./dom.js";
import { addTimeZone, formatBytes, formatCount, formatQuantity, formatTime } from "./format.js";

const PAGE_SIZE = 50;
const MAX_VALUE_BYTES = 64_000;
const MAX_LIVE_ROW_COUNT = 200;
const LIVE_INTERVAL_MS = 250;
const MAX_LISTED_TOPICS = 20;
/** A negative offset counts back from the end, and stops at the start. */
const OLDEST_OFFSET = Number.MIN_SAFE_INTEGER;
const LIVE_WAIT_MS = 3000;
const LIVE_TIMEOUT_MS = 8000;
/** The console's reads are fork work, whoever is signed in. */
const READ_QUERY = {
  limit: PAGE_SIZE,
  max_bytes: 4 << 20,
  max_value_bytes: MAX_VALUE_BYTES,
  low_priority: true,
};
const COLUMNS = ["Partition", "Offset", "Time (UTC)", "Key", "Value", "Size"];

function createRecordDetails({ key, value, value_size: size, headers }) {
  const createHeader = (header) => [
    html("dt", {}, "Header"),
    html("dd.pair", {}, createFullView(header.key), createFullView(header.value)),
  ];
  return html(
    "dl",
    {},
    html("dt", {}, "Key"),
    html("dd", {}, createFullView(key)),
    headers.map(createHeader),
    html("dt", {}, "Value"),
    html(
      "dd",
      {},
      createFullView(value),
      size > MAX_VALUE_BYTES &&
        html("p.muted", {}, `The first ${formatBytes(MAX_VALUE_BYTES)} of ${formatBytes(size)}.`),
    ),
  );
}

function createRecordRow(record) {
  const cells = [
    record.partition,
    formatCount(record.offset),
    formatTime(record.timestamp_ms),
    [record.is_own && html("span.badge.fork", {}, "own"), createPreview(record.key)],
    createPreview(record.value),
    formatBytes(record.value_size),
  ];
  const summary = html(
    "summary.row",
    {},
    cells.map((cell) => html("span", {}, cell)),
  );
  const addDetails = ({ target }) =>
    setChildren(target, summary, target.open && createRecordDetails(record));
  return html("details.record", { ontoggle: addDetails }, summary);
}

function formatOffsets(startOffset, endOffset) {
  if (startOffset === endOffset) return `empty at offset ${formatCount(endOffset)}`;
  return `offsets ${formatCount(startOffset)} to ${formatCount(endOffset - 1)}`;
}

function createForm(parameters, topicList) {
  const handleSubmit = (event) => {
    event.preventDefault();
    const url = createViewUrl("records", Object.fromEntries(new FormData(event.target)));
    if (url === location.hash) dispatchEvent(new Event("hashchange"));
    else location.hash = url;
  };
  const createInput = (label, name, attributes) =>
    createField(label, name, { value: parameters[name], ...attributes });
  return html(
    "form.card.query",
    { onsubmit: handleSubmit },
    createInput("Topic or fork", "name", { required: "", list: topicList.id }),
    createInput("Partition", "partition", { type: "number", min: 0, placeholder: "Any" }),
    createInput("Key", "key"),
    createInput("Or its bytes", "bytes", {
      placeholder: "ff 00",
      pattern: "( *[0-9a-fA-F]{2})+ *",
    }),
    createInput("Header", "header", { placeholder: "name=value" }),
    createInput("Since", "since", { placeholder: "-2h" }),
    createInput("Until", "until", { placeholder: "Now" }),
    html("button.primary", {}, "Show"),
    topicList,
  );
}

class RecordView {
  summary = html("span.muted", { role: "status" });
  controls = html("div.actions");
  notice = html("div");
  transactionNotice = html("div");
  list = html("div");
  liveDot = html("i.dot.good");

  constructor(main, parameters, signal) {
    Object.assign(this, { parameters, signal });
    const topicList = html("datalist", { id: "topics" });
    const header = html(
      "div.row.header",
      {},
      COLUMNS.map((text) => html("span", {}, text)),
    );
    const title = html("div.title", {}, html("h1", {}, "Records"), this.summary, this.controls);
    setChildren(
      main,
      title,
      createForm(parameters, topicList),
      this.notice,
      this.transactionNotice,
      html("section.card.list", {}, header, this.list),
    );
    this.reportErrors(this.loadTopics(topicList));
    const isSearch = ["key", "bytes", "header", "since", "until"].some((name) => parameters[name]);
    if (parameters.name)
      this.reportErrors(isSearch ? this.searchRecords() : this.browsePartition());
  }

  reportErrors(promise) {
    promise.catch((error) => this.showError(error));
  }

  /** Without `error`, it removes the previous one. */
  showError(error) {
    setChildren(this.notice, error && createErrorNotice(error));
    this.liveDot.className = error ? "dot bad" : "dot good";
  }

  call(path, query, timeoutMs) {
    const options = { query, signal: this.signal, timeoutMs };
    return readUntilAnswered(path, options, (error) => this.showError(error));
  }

  showEmptyText(...content) {
    setChildren(this.list, html("p.empty", {}, content));
  }

  async loadTopics(topicList) {
    const { topics, next_cursor: cursor } = await readUntilAnswered(
      ["topics"],
      { signal: this.signal },
      (error) => this.parameters.name || this.showError(error),
    );
    setChildren(
      topicList,
      topics.map(({ name }) => html("option", { value: name })),
    );
    const createLink = ({ name }) =>
      html("a.button", { href: createViewUrl("records", { name }) }, name);
    if (this.parameters.name) return;
    this.showEmptyText(
      topics.length ? "Choose a topic, or type the name of a fork." : "No topics yet.",
      html("span.actions", {}, topics.slice(0, MAX_LISTED_TOPICS).map(createLink)),
      topics.length > MAX_LISTED_TOPICS &&
        `${formatCount(topics.length - MAX_LISTED_TOPICS)}${cursor ? "+" : ""} more: type a name above.`,
    );
  }

  async searchRecords(cursor = null, scannedBytes = 0) {
    const { name, partition: partitions, key, bytes, header, since, until } = this.parameters;
    if (key && bytes) throw new ApiError({ message: "Give the key or its bytes, not both" });
    const query = {
      partitions,
      key: bytes ? parseHex(bytes) : key,
      header,
      since: addTimeZone(since),
      until: addTimeZone(until),
      limit: PAGE_SIZE,
      max_value_bytes: MAX_VALUE_BYTES,
    };
    const goalCount = this.list.childElementCount + PAGE_SIZE;
    setChildren(this.controls);
    do {
      const page = await this.call(["topics", name, "search"], { ...query, cursor });
      this.list.append(...page.records.map(createRecordRow));
      [cursor, scannedBytes] = [page.next_cursor, scannedBytes + page.scanned_bytes];
      const progress = cursor
        ? `${formatQuantity(page.remaining_partition_count, "partition")} to go`
        : "complete";
      setChildren(
        this.summary,
        `${formatQuantity(this.list.childElementCount, "record")} · ${formatBytes(scannedBytes)} examined · ${progress}`,
      );
    } while (cursor && this.list.childElementCount < goalCount);
    const findMore = () => this.reportErrors(this.searchRecords(cursor, scannedBytes));
    if (cursor) setChildren(this.controls, html("button", { onclick: findMore }, "Find more"));
    else if (!this.list.childElementCount) this.showEmptyText("No record matches.");
  }

  /** A response ends at its byte limit, but "Older" steps back by `PAGE_SIZE` records. */
  async readWholePage(path, query) {
    let page = await this.call(path, { ...READ_QUERY, ...query });
    const end_offset = Math.min(query.end_offset ?? Infinity, page.end_offset);
    while (page.records.length < PAGE_SIZE && page.next_offset < end_offset) {
      const { records, topic_id, next_offset: offset } = page;
      const limit = PAGE_SIZE - records.length;
      page = await this.call(path, { ...READ_QUERY, topic_id, offset, end_offset, limit });
      page.records.unshift(...records);
    }
    return page;
  }

  /** A continuous fork's own records lie between those of its parent. */
  async markOwnRecords(path, { records, topic_id, next_offset: endOffset }) {
    const ownOffsets = new Set();
    const query = { ...READ_QUERY, topic_id, own_only: true, max_value_bytes: 1 };
    for (let offset = records[0]?.offset; offset < endOffset; ) {
      const range = { offset, end_offset: endOffset };
      const page = await this.call(path, { ...query, ...range });
      page.records.forEach((record) => ownOffsets.add(record.offset));
      offset = page.next_offset;
    }
    records.forEach((record) => (record.is_own = ownOffsets.has(record.offset)));
  }

  /** Without a partition it takes the largest, and without an offset its last page. */
  async browsePartition() {
    const { name, offset, end_offset, live, topic_id } = this.parameters;
    const topic = await this.call(["topics", name]);
    const getLength = (entry) => entry.end_offset - entry.start_offset;
    const partition = Number(
      this.parameters.partition ??
        topic.partitions.reduce((a, b) => (getLength(b) > getLength(a) ? b : a)).partition,
    );
    const path = ["topics", name, "partitions", partition, "records"];
    const [page, diff, fork] = await Promise.all([
      this.readWholePage(path, { offset: offset ?? -PAGE_SIZE, end_offset, topic_id }),
      topic.is_fork &&
        this.call(["forks", name, "diff"], {
          first_partition: partition,
          partition_limit: 1,
          record_limit: 0,
        }),
      topic.is_fork && this.call(["forks", name]),
    ]);
    const isContinuous = fork.mode === "continuous";
    if (isContinuous) await this.markOwnRecords(path, page);
    const logEndOffset = topic.partitions[partition]?.end_offset;
    const showRange = ({ start_offset, end_offset }) => {
      const text = `The records from offset ${formatCount(end_offset)} wait for an open transaction.`;
      const isWaiting = end_offset < logEndOffset;
      setChildren(this.transactionNotice, isWaiting && html("div.notice.warning", {}, text));
      const offsets = formatOffsets(start_offset, isWaiting ? logEndOffset : end_offset);
      setChildren(
        this.summary,
        `Partition ${partition} of ${formatCount(topic.partition_count)} · ${offsets}`,
      );
    };
    showRange(page);
    this.showControls(partition, page);
    if (live)
      return this.followPartition(path, page, showRange, isContinuous).catch((error) => {
        setChildren(this.controls, html("span.muted", {}, this.liveDot, " Follow has ended"));
        throw error;
      });
    const change = diff && diff.partitions.find((entry) => entry.partition === partition);
    const createRows = (record) => [
      change &&
        record.offset === change.fork_offset &&
        html("div.fork-point", {}, `Fork point: diverges from ${diff.parent_name}`),
      createRecordRow(record),
    ];
    setChildren(this.list, page.records.map(createRows));
    if (!page.records.length) this.showEmptyText("No records here.");
  }

  showControls(partition, page) {
    const { name, live } = this.parameters;
    const offset = Number(this.parameters.offset ?? -PAGE_SIZE);
    const firstOffset = page.records[0]?.offset ?? page.next_offset;
    const canHaveOlder = offset === -PAGE_SIZE ? page.records.length === PAGE_SIZE : offset > page.start_offset;
    const hasOlder = canHaveOlder && firstOffset > page.start_offset;
    const hasNewer = page.next_offset < page.end_offset;
    const log = { name, partition, topic_id: page.topic_id };
    const createLink = (text, isEnabled, parameters) =>
      html(
        "a.button",
        { href: isEnabled && createViewUrl("records", { ...log, ...parameters }) },
        text,
      );
    setChildren(
      this.controls,
      createLink("Oldest", hasOlder, { offset: OLDEST_OFFSET }),
      createLink("Older", hasOlder, { end_offset: firstOffset }),
      createLink("Newer", hasNewer, { offset: page.next_offset }),
      createLink("Newest", hasNewer, {}),
      live
        ? createLink([this.liveDot, "Stop"], true, {})
        : createLink("Follow", true, { live: 1 }),
    );
  }

  /** Newest first. It skips ahead, with a mark, past deleted records and more than a page of new ones. */
  async followPartition(path, page, showRange, isContinuous) {
    const query = { ...READ_QUERY, topic_id: page.topic_id };
    const readNewest = () => this.readWholePage(path, { ...query, offset: -PAGE_SIZE });
    for (;;) {
      this.list.prepend(...page.records.toReversed().map(createRecordRow));
      while (this.list.childElementCount > MAX_LIVE_ROW_COUNT) this.list.lastChild.remove();
      showRange(page);
      await new Promise((resolve) => setTimeout(resolve, LIVE_INTERVAL_MS));
      const offset = page.next_offset;
      const readNext = () =>
        this.call(path, { ...query, offset, wait_ms: LIVE_WAIT_MS }, LIVE_TIMEOUT_MS);
      const isBehind = page.end_offset - offset > PAGE_SIZE;
      page = await (isBehind ? readNewest() : readNext()).catch((error) => {
        if (error.code !== "out_of_range") throw error;
        return this.readWholePage(path, { ...query, offset: OLDEST_OFFSET });
      });
      const canSkip = isBehind && page.records.length === PAGE_SIZE;
      const skippedCount = (canSkip ? page.records[0].offset : page.start_offset) - offset;
      page.records = page.records.filter((record) => record.offset >= offset);
      if (isContinuous) await this.markOwnRecords(path, page);
      if (skippedCount > 0)
        this.list.prepend(
          html("div.fork-point", {}, `${formatQuantity(skippedCount, "offset")} skipped`),
        );
    }
  }
}

export function showRecords(main, parameters, signal) {
  new RecordView(main, parameters, signal);
}
