import { createSvgElement } from "./elements.js";

const BOX_WIDTH = 130;
const BOX_HEIGHT = 24;
const COLUMN_WIDTH = 165;
const ROW_HEIGHT = 32;
const MAX_LABEL_LENGTH = 19;
const KIND_LABELS = {
  Read: "source",
  Process: "keyed",
  FlatMap: "map",
  EventTime: "event time",
  Union: "union",
  Write: "sink",
};

/** Puts each vertex one column after its last input, in the first free row at or below its first input. */
function layOutVertices(vertices) {
  const positions = [];
  const nextRows = [];
  for (const vertex of vertices) {
    const column = Math.max(-1, ...vertex.inputs.map((input) => positions[input].column)) + 1;
    const row = Math.max(nextRows[column] ?? 0, positions[vertex.inputs[0]]?.row ?? 0);
    nextRows[column] = row + 1;
    positions.push({ column, row, x: 1 + column * COLUMN_WIDTH, y: 1 + row * ROW_HEIGHT });
  }
  return positions;
}

function createEdge(from, to) {
  const startX = from.x + BOX_WIDTH;
  const middleX = (startX + to.x) / 2;
  const [startY, endY] = [from.y + BOX_HEIGHT / 2, to.y + BOX_HEIGHT / 2];
  return createSvgElement("path", {
    d: `M${startX} ${startY}C${middleX} ${startY} ${middleX} ${endY} ${to.x} ${endY}`,
  });
}

function createBox(vertex, { x, y }) {
  const label = `${KIND_LABELS[vertex.kind] ?? vertex.kind} ${vertex.name}`.trim();
  const shortLabel = label.length > MAX_LABEL_LENGTH ? `${label.slice(0, MAX_LABEL_LENGTH - 1)}…` : label;
  return createSvgElement(
    "g",
    vertex.name ? { class: "named" } : {},
    createSvgElement("title", {}, label),
    createSvgElement("rect", { x, y, width: BOX_WIDTH, height: BOX_HEIGHT, rx: 4 }),
    createSvgElement("text", { x: x + BOX_WIDTH / 2, y: y + 16 }, shortLabel),
  );
}

export function createGraph(vertices) {
  const positions = layOutVertices(vertices);
  const width = Math.max(0, ...positions.map(({ x }) => x + BOX_WIDTH + 1));
  const height = Math.max(0, ...positions.map(({ y }) => y + BOX_HEIGHT + 1));
  return createSvgElement(
    "svg",
    { width, height, role: "img", "aria-label": "Job graph" },
    ...vertices.flatMap((vertex, index) =>
      vertex.inputs.map((input) => createEdge(positions[input], positions[index])),
    ),
    ...vertices.map((vertex, index) => createBox(vertex, positions[index])),
  );
}
