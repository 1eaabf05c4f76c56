import { createElement, createSvgElement, formatNumber, formatTime, toKnownValue } from "./elements.js";

const WIDTH = 280;
const HEIGHT = 110;
const LEFT = 36;
const TOP = 6;
const BOTTOM = HEIGHT - 16;
const PHASES = ["BARRIER", "DRAIN", "STAGING", "COMMIT", "PUBLICATION"];

/** Each chart's series, as functions of a sample. A null value leaves a gap. */
const CHARTS = {
  "Age of the visible output, ms": { age: (sample) => sample.output_age_millis },
  "Checkpoint phases, longest per second, ms": Object.fromEntries(
    PHASES.map((phase) => [phase.toLowerCase(), (sample) => sample.phase_millis[phase] ?? null]),
  ),
  "Input, records/s": { read: (sample) => toKnownValue(sample.measurements.records_per_second) },
  "State read latency, mean, ms": {
    // A second without reads has no mean.
    "slowest worker": (sample) => toKnownValue(sample.measurements.read_latency_millis) || null,
  },
  "Source lag, records": {
    unread: (sample) => toKnownValue(sample.measurements.source_lag),
  },
  "Records and reads in flight": {
    records: (sample) => toKnownValue(sample.measurements.pending_record_count),
    blocked: (sample) => toKnownValue(sample.measurements.blocked_record_count),
    reads: (sample) => toKnownValue(sample.measurements.reads_in_flight),
  },
  "Watermark advance, event seconds per second": {
    advance: (sample, previous) =>
      sample.watermark === null || (previous?.watermark ?? null) === null
        ? null
        : Math.max(0, sample.watermark - previous.watermark) / (sample.epoch_millis - previous.epoch_millis),
  },
};

/** Returns the lowest of 1, 2 or 5 times a power of ten that is at least `value`. */
function roundUp(value) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(value, 1)));
  return [1, 2, 5, 10].map((factor) => factor * magnitude).find((limit) => limit >= value);
}

function createPath(samples, values, maximum) {
  const startMillis = samples[0].epoch_millis;
  const spanMillis = Math.max(1, samples.at(-1).epoch_millis - startMillis);
  return values
    .map((value, index) => {
      if (value === null) {
        return "";
      }
      const x = LEFT + ((samples[index].epoch_millis - startMillis) / spanMillis) * (WIDTH - LEFT);
      const y = BOTTOM - (value / maximum) * (BOTTOM - TOP);
      return `${(values[index - 1] ?? null) === null ? "M" : "L"}${x.toFixed(1)} ${y.toFixed(1)}`;
    })
    .join("");
}

function createChart(title, readers, samples) {
  const series = Object.entries(readers).map(([name, readValue]) => ({
    name,
    values: samples.map((sample, index) => readValue(sample, samples[index - 1])),
  }));
  const maximum = roundUp(Math.max(...series.flatMap(({ values }) => values)));
  const axis = [0, 0.5, 1].flatMap((fraction) => {
    const y = BOTTOM - fraction * (BOTTOM - TOP);
    return [
      createSvgElement("line", { x1: LEFT, x2: WIDTH, y1: y, y2: y }),
      createSvgElement("text", { x: LEFT - 4, y: y + 3, "text-anchor": "end" }, formatNumber(fraction * maximum)),
    ];
  });
  const legend = series.map(({ name, values }, index) =>
    createElement("span", { class: `series-${index}` }, `${name} ${formatNumber(values.at(-1))}`),
  );
  return createElement(
    "section",
    {},
    createElement("h2", {}, title),
    createElement("div", { class: "legend" }, ...legend),
    createSvgElement(
      "svg",
      { class: "chart", viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": title },
      ...axis,
      createSvgElement("text", { x: LEFT, y: HEIGHT - 2 }, formatTime(samples[0].epoch_millis)),
      createSvgElement(
        "text",
        { x: WIDTH, y: HEIGHT - 2, "text-anchor": "end" },
        formatTime(samples.at(-1).epoch_millis),
      ),
      ...series.map(({ values }, index) =>
        createSvgElement("path", { class: `series-${index}`, d: createPath(samples, values, maximum) }),
      ),
    ),
  );
}

export function createCharts(samples) {
  return samples.length === 0
    ? []
    : Object.entries(CHARTS).map(([title, readers]) => createChart(title, readers, samples));
}
