// Line charts, stacked bars and their legends.

import { createBlock, createElement, createSvgElement } from "./elements.js";
import { formatDuration } from "./format.js";

/** The width and height of every chart's coordinate system, which CSS stretches. */
const EXTENT = 100;
const MIN_TIME_SPAN_MS = 30_000;

function createCanvas(className, children) {
  const viewBox = `0 0 ${EXTENT} ${EXTENT}`;
  return createSvgElement(
    "svg",
    { class: className, viewBox, preserveAspectRatio: "none" },
    children,
  );
}

/** Each item is `{label, tone}`. */
export function createLegend(items) {
  const createItem = ({ label, tone }) =>
    createElement("span", {}, createElement("i", { class: tone }), label);
  return createBlock("legend", items.map(createItem));
}

/** Each segment is `{value, tone}`. The bar is full when the values add up to `total`. */
export function createStackedBar(segments, total) {
  let end = 0;
  const rectangles = segments.map(({ value, tone }) => {
    const width = total > 0 ? (value / total) * EXTENT : 0;
    end += width;
    return createSvgElement("rect", { class: tone, x: end - width, width, height: EXTENT });
  });
  return createCanvas("bar", rectangles);
}

function splitAtGaps(samples, key) {
  const segments = [[]];
  for (const sample of samples) {
    if (sample[key] === null) segments.push([]);
    else segments.at(-1).push(sample);
  }
  return segments;
}

/** Plots one line per `{key, tone}` of `series`. A sample whose value is null leaves a gap. */
export function createLineChart(samples, series, formatValue) {
  const values = samples.flatMap((sample) => series.map(({ key }) => sample[key] ?? 0));
  const maximum = Math.max(0, ...values);
  const endTime = samples.at(-1)?.unix_ms ?? 0;
  const timeSpan = Math.max(endTime - (samples[0]?.unix_ms ?? 0), MIN_TIME_SPAN_MS);
  const lines = series.flatMap((line) =>
    splitAtGaps(samples, line.key).map((segment) => ({ ...line, segment })),
  );
  const shapes = lines.flatMap(({ key, tone, segment }) => {
    const points = segment.map((sample) => [
      EXTENT * (1 - (endTime - sample.unix_ms) / timeSpan),
      EXTENT * (1 - (0.9 * sample[key]) / (maximum || 1)),
    ]);
    if (points.length === 0) return [];
    const outline = [[points[0][0], EXTENT], ...points, [points.at(-1)[0], EXTENT]];
    return [
      createSvgElement("polygon", { class: tone, points: outline.join(" ") }),
      createSvgElement("polyline", { class: tone, points: points.join(" ") }),
    ];
  });
  const peak = shapes.length > 0 ? formatValue(maximum) : "–";
  const captions = [`last ${formatDuration(timeSpan / 1000)}`, `peak ${peak}`];
  return [
    createCanvas("chart", shapes),
    createBlock(
      "captions",
      captions.map((text) => createElement("span", {}, text)),
    ),
  ];
}
