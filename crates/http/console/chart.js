// Time series. The charts of a group share their time axis and their cursor.

import { html, setChildren, svg } from "./dom.js";
import { formatClockTime } from "./format.js";

const HEIGHT = 190;
const MARGIN = { top: 10, right: 6, bottom: 22, left: 66 };
const MIN_SPAN_MS = 30_000;
const ROW_COUNT = 4;

/** Returns the least multiple of 1, 2, 2.5 or 5 by a power of ten that is at least `value`. */
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 2.5, 5, 10].map((factor) => factor * power).find((step) => step >= value);
}

/** A series has a gap where its value is null. */
function drawSeries({ getValue, color }, samples, getX, getY) {
  const runs = [[]];
  for (const sample of samples) {
    const value = getValue(sample);
    if (value === null) runs.push([]);
    else runs.at(-1).push([getX(sample.time_ms), getY(value)]);
  }
  const drawRun = (points) => {
    const line = `M${points[0]}L${points.join(" ")}`;
    const area = `${line}V${getY(0)}H${points[0][0]}Z`;
    return [svg("path", { class: "area", d: area }), svg("path", { class: "line", d: line })];
  };
  return svg("g", { class: color }, runs.filter((points) => points.length).map(drawRun));
}

export class ChartGroup {
  #charts = [];
  #samples = [];
  #cursorTimeMs = null;

  /** Each of `series` has a `label`, a `color` and `getValue(sample)`. */
  createChart({ title, note, series, format, minStep }) {
    const chart = { series, format, minStep, legend: html("div.legend") };
    chart.plot = svg("svg", {
      height: HEIGHT,
      role: "img",
      "aria-label": title,
      onpointermove: ({ clientX }) =>
        this.#moveCursor(chart.getTime?.(clientX - chart.plot.getBoundingClientRect().x) ?? null),
      onpointerleave: () => this.#moveCursor(null),
    });
    this.#charts.push(chart);
    const heading = html("div", {}, html("h2", {}, title), html("p.muted", {}, note));
    return html(
      "section.card.chart",
      {},
      html("div.heading", {}, heading, chart.legend),
      chart.plot,
    );
  }

  setSamples(samples) {
    this.#samples = samples;
    this.draw();
  }

  draw() {
    if (this.#samples.length) this.#charts.forEach((chart) => this.#drawChart(chart));
  }

  #moveCursor(timeMs) {
    this.#cursorTimeMs = timeMs;
    this.draw();
  }

  #drawChart(chart) {
    const { series, format, plot } = chart;
    const samples = this.#samples;
    const endMs = samples.at(-1).time_ms;
    const spanMs = Math.max(endMs - samples[0].time_ms, MIN_SPAN_MS);
    const [right, bottom] = [plot.clientWidth - MARGIN.right, HEIGHT - MARGIN.bottom];
    const maxValue = Math.max(...series.flatMap(({ getValue }) => samples.map(getValue)));
    const step = roundUp(Math.max(maxValue / ROW_COUNT, chart.minStep));
    const getX = (timeMs) => right - ((endMs - timeMs) / spanMs) * (right - MARGIN.left);
    const getY = (value) => bottom - (value / step / ROW_COUNT) * (bottom - MARGIN.top);
    chart.getTime = (x) => endMs - ((right - x) / (right - MARGIN.left)) * spanMs;

    const drawRow = (_, index) => {
      const y = getY(index * step);
      const label = { x: MARGIN.left - 8, y: y + 4, "text-anchor": "end" };
      return [
        svg("path", { class: "grid", d: `M${MARGIN.left},${y}H${right}` }),
        svg("text", label, format(index * step)),
      ];
    };
    const drawTime = (anchor, index) => {
      const timeMs = endMs - (spanMs * index) / 2;
      return svg(
        "text",
        { x: getX(timeMs), y: HEIGHT - 4, "text-anchor": anchor },
        formatClockTime(timeMs),
      );
    };
    const getDistance = (sample) => Math.abs(sample.time_ms - (this.#cursorTimeMs ?? endMs));
    const current = samples.reduce((a, b) => (getDistance(b) < getDistance(a) ? b : a));
    const cursor = `M${getX(current.time_ms)},${MARGIN.top}V${bottom}`;
    setChildren(
      plot,
      Array.from({ length: ROW_COUNT + 1 }, drawRow),
      ["end", "middle", "start"].map(drawTime),
      series.map((entry) => drawSeries(entry, samples, getX, getY)),
      this.#cursorTimeMs !== null && svg("path", { class: "cursor", d: cursor }),
    );
    const createEntry = ({ label, color, getValue }) => {
      const value = getValue(current) === null ? "–" : format(getValue(current));
      return html("span", {}, html(`i.dot.${color}`), label, html("b", {}, value));
    };
    setChildren(chart.legend, series.map(createEntry));
  }
}
