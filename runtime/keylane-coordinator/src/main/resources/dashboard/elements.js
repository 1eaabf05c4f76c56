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
export function renderTable(id, items, columns, hasProblem) {
  const headings = Object.keys(columns).map((heading) => createElement("th", {}, heading));
  const rows = items.map((item) =>
    createElement(
      "tr",
      hasProblem(item) ? { class: "problem" } : {},
      ...Object.values(columns).map((readCell) => createElement("td", {}, readCell(item))),
    ),
  );
  document
    .getElementById(id)
    .replaceChildren(
      items.length === 0
        ? createElement("tr", {}, createElement("th", {}, "None"))
        : createElement("tr", {}, ...headings),
      ...rows,
    );
}
