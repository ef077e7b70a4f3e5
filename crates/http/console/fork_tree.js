// Arranges forks under their parents, as the rows of a list.

export const SORT_ORDERS = {
  Name: null,
  Newest: (a, b) => b.id - a.id,
  "Most pinned": (a, b) => (b.usage?.pinned_bytes ?? 0) - (a.usage?.pinned_bytes ?? 0),
  "Most freed by a drop": (a, b) =>
    (b.usage?.exclusive_bytes ?? 0) - (a.usage?.exclusive_bytes ?? 0),
  "Expiring first": (a, b) =>
    (a.expires_at_ms ?? Number.MAX_VALUE) - (b.expires_at_ms ?? Number.MAX_VALUE),
};

/** The matches, and their ancestors. */
function selectForks(forksById, isMatch) {
  const selected = new Set();
  for (let fork of forksById.values()) {
    if (!isMatch(fork)) continue;
    for (; fork && !selected.has(fork); fork = forksById.get(fork.parent_id)) selected.add(fork);
  }
  return selected;
}

/**
 * Returns the visible rows, depth first. A row's `key` is a topic's name or a fork's ID. A fork
 * whose parent is not among `forks`, which are in name order, is shown under its topic. Any
 * order but "Name" ranks all matching forks in one list.
 */
export function listRows(forks, { filterText, sortOrder, collapsedKeys }) {
  const forksById = new Map(forks.map((fork) => [fork.id, fork]));
  const text = filterText.trim().toLowerCase();
  const isMatch = (fork) =>
    `${fork.name}\n${fork.owner}\n${fork.root_topic}`.toLowerCase().includes(text);
  if (sortOrder !== "Name") {
    const ranked = forks.filter(isMatch).sort(SORT_ORDERS[sortOrder]);
    return ranked.map((fork) => ({ key: fork.id, fork, level: 0, count: 0 }));
  }
  const selected = text ? selectForks(forksById, isMatch) : null;
  const shown = forks.filter((fork) => selected?.has(fork) ?? true);
  const children = Map.groupBy(shown, (fork) =>
    forksById.has(fork.parent_id) ? fork.parent_id : fork.root_topic,
  );
  const topics = Map.groupBy(shown, (fork) => fork.root_topic);

  const rows = [];
  const pending = [...topics.keys()]
    .sort()
    .reverse()
    .map((key) => ({ key, level: 0 }));
  while (pending.length) {
    const row = pending.pop();
    const childForks = children.get(row.key) ?? [];
    row.count = row.fork ? childForks.length : topics.get(row.key).length;
    row.isExpanded = !collapsedKeys.has(row.key);
    rows.push(row);
    if (!row.isExpanded) continue;
    for (const fork of childForks.toReversed())
      pending.push({ key: fork.id, fork, level: row.level + 1 });
  }
  return rows;
}
