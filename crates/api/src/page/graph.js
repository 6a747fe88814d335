// The latest rounds of the graph. A small committee is drawn with its edges. A large one would be
// all edges, so it is a grid with a column for each validator.

import { svg } from "./dom.js";

const WIDTH = 1200;
const MEANINGS = {
  twin: "twins",
  committed: "anchor, committed",
  skipped: "anchor, skipped",
  vertex: "vertex",
};

// Every slot that has something to show, with its kinds, most notable first.
function* slots({ graph, peers }) {
  for (const [step, { round, twins, committed, skipped, authors }] of graph.entries()) {
    const sets = Object.entries({ twin: twins, committed, skipped, vertex: authors });
    for (const { validator } of peers) {
      const kinds = sets.filter(([, set]) => set.includes(validator)).map(([kind]) => kind);
      if (kinds.length === 0) continue;
      const meaning = kinds.map((kind) => MEANINGS[kind]).join("; ");
      const title = svg("title", {}, `Validator ${validator}, round ${round}: ${meaning}`);
      yield { step, validator, kinds, title };
    }
  }
}

// Numbers have gaps once a validator has left, so each is drawn at its place among the peers.
const placeOf = (peers, number) => peers.findIndex(({ validator }) => validator === number);

const label = (x, y, anchor, text, isSelf) =>
  svg("text", { x, y, "text-anchor": anchor, class: isSelf ? "self" : "" }, text);

function withEdges(status) {
  const { graph, peers } = status;
  const row = Math.min(56, Math.max(24, 300 / peers.length));
  const height = row * peers.length + 20;
  const x = (step) => 96 + (step * (WIDTH - 120)) / Math.max(graph.length - 1, 24);
  const y = (validator) => row * (placeOf(peers, validator) + 0.5);

  // An edge to a committed anchor is a vote for it.
  const edges = { vertex: "", committed: "" };
  for (const [before, { authors, parents }] of graph.slice(1).entries()) {
    for (const [i, author] of authors.entries()) {
      for (const parent of parents[i]) {
        const kind = graph[before].committed.includes(parent) ? "committed" : "vertex";
        edges[kind] += `M${x(before + 1)},${y(author)}L${x(before)},${y(parent)}`;
      }
    }
  }
  const dot = ({ step, validator, kinds, title }) => {
    const circle = (kind, r, shift = 0) => svg("circle", { class: kind, cx: x(step) + shift, cy: y(validator), r });
    const [first, second] = kinds;
    if (first !== "twin") return svg("g", {}, title, circle(first, first === "committed" ? 8 : 6));
    const anchor = second === "vertex" ? [] : [circle(second, 12)];
    return svg("g", {}, title, ...anchor, circle("twin", 5.5, -3.5), circle("twin", 5.5, 3.5));
  };
  const thickness = Math.min(1.2, 5 / peers.length);
  return [height, [
    ...Object.entries(edges).map(([kind, d]) => svg("path", { class: kind, d, "stroke-width": thickness })),
    ...Array.from(slots(status), dot),
    ...peers.map(({ validator: id }) => label(0, y(id) + 4, "start", `Validator ${id}`, id === status.validator)),
    label(0, height - 4, "start", "Round"),
    ...graph.flatMap(({ round }, step) => (round % 4 ? [] : label(x(step), height - 4, "middle", round))),
  ]];
}

function asGrid(status) {
  const { graph, peers } = status;
  const [row, column] = [11, (WIDTH - 64) / peers.length];
  const x = (validator) => 64 + placeOf(peers, validator) * column;
  const y = (step) => 18 + (graph.length - 1 - step) * row;
  const cell = ({ step, validator, kinds, title }) => {
    const place = { x: x(validator), y: y(step), width: column - 1.5, height: row - 2, rx: 1.5 };
    return svg("rect", { class: kinds[0], ...place }, title);
  };
  return [18 + 25 * row, [
    ...Array.from(slots(status), cell),
    label(0, 11, "start", "Validator"),
    ...peers.flatMap(({ validator: id }) => (id % 10 ? [] : label(x(id), 11, "start", id))),
    ...graph.flatMap(({ round }, step) => (round % 4 ? [] : label(0, y(step) + 9, "start", round))),
  ]];
}

export function drawGraph(canvas, status) {
  const hasEdges = status.graph.every((round) => round.parents);
  const [height, shapes] = (hasEdges ? withEdges : asGrid)(status);
  canvas.setAttribute("viewBox", `0 0 ${WIDTH} ${height}`);
  canvas.replaceChildren(...shapes);
}
