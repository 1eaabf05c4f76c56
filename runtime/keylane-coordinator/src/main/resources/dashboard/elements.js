// All content passes through these functions, which create text nodes and never parse markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
}

/** Makes `parent` show `nodes`, and keeps the nodes that are unchanged, so that a selection in them stays. */
function patchChildren(parent, nodes) {
  nodes.forEach((node, index) => {
    const current = parent.childNodes[index];
    if (current?.isEqualNode(node)) {
      return;
    }
    if (
      !current ||
      nodes.slice(index + 1).some((later) => current.nodeType === Node.ELEMENT_NODE && current.isEqualNode(later))
    ) {
      parent.insertBefore(node, current ?? null);
    } else if (current.nodeName === node.nodeName && current.nodeType === Node.ELEMENT_NODE) {
      patchAttributes(current, node);
      patchChildren(current, [...node.childNodes]);
    } else {
      current.replaceWith(node);
    }
  });
  while (parent.childNodes.length > nodes.length) {
    parent.lastChild.remove();
  }
}

function patchAttributes(element, model) {
  for (const name of element.getAttributeNames().filter((name) => !model.hasAttribute(name))) {
    element.removeAttribute(name);
  }
  for (const { name, value } of model.attributes) {
    element.setAttribute(name, value);
  }
}

export function renderChildren(id, ...nodes) {
  patchChildren(document.getElementById(id), nodes);
}

/** The server sends -1 for a figure that it does not know. */
export function toKnownValue(value) {
  return value < 0 ? null : value;
}

export function formatNumber(value) {
  return value === null ? "n/a" : compactFormat.format(value);
}

export function formatTime(epochMillis) {
  return new Date(epochMillis).toLocaleTimeString("en-GB");
}

export function formatDuration(millis) {
  if (millis === null) {
    return "n/a";
  }
  if (millis < 1000) {
    return `${millis} ms`;
  }
  return millis < 600_000 ? `${formatNumber(millis / 1000)} s` : `${Math.round(millis / 60_000)} min`;
}

/** Returns text that wraps only at spaces, so that a name such as storage-1 stays whole. */
export function createSentence(text) {
  const words = text.split(" ").flatMap((word) => [" ", createElement("span", {}, word)]);
  return createElement("div", { class: "sentence" }, ...words.slice(1));
}

/** Replaces a table's rows. `columns` maps each heading to a function of the item. Only sentences wrap. */
export function renderTable(id, items, columns, hasProblem, emptyText = "None") {
  const headings = Object.keys(columns).map((heading) => createElement("th", {}, heading));
  const rows = items.map((item) =>
    createElement(
      "tr",
      hasProblem(item) ? { class: "problem" } : {},
      ...Object.values(columns).map((readCell) => createElement("td", {}, readCell(item))),
    ),
  );
  renderChildren(
    id,
    items.length === 0
      ? createElement("tr", {}, createElement("th", {}, emptyText))
      : createElement("tr", {}, ...headings),
    ...rows,
  );
}
