// Remembers the cluster's nodes, so that the page can name them once its own node does not respond.

let knownNodes = [];

export function rememberNodes(status) {
  knownNodes = [...status.nodes, ...status.replay_nodes].filter((node) => node.http_address);
}

/** Behind a proxy or another host name, no node has the page's address. */
export function describeOwnNode() {
  const node = knownNodes.find((node) => node.http_address === location.host);
  return node ? `Node ${node.node_id} (${location.host})` : `The node at ${location.host}`;
}

/** The name of each other node, and the address of the current view on it. */
export function listOtherConsoles() {
  return knownNodes
    .filter((node) => node.http_address !== location.host && node.is_alive)
    .map((node) => [
      `Node ${node.node_id}`,
      `${location.protocol}//${node.http_address}/${location.hash}`,
    ]);
}
