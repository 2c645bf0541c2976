// Draws each move on the map, from the disk that it leaves to the one that it fills. It measures
// the page, so it runs after the rest has been drawn.

import { placeKey } from "../cluster.js";
import { h, render } from "../dom.js";

/** More would hide the map. */
const MAX_ROUTES = 16;

export function drawRoutes(moves) {
  const canvas = document.querySelector("svg.routes");
  if (!canvas) return;
  const origin = canvas.getBoundingClientRect();
  const centre = (place) => {
    const element = place && document.querySelector(`[data-place="${placeKey(place)}"]`);
    const box = element?.getBoundingClientRect();
    return box && { x: box.x + box.width / 2 - origin.x, y: box.y + box.height / 2 - origin.y };
  };
  const routes = moves
    .slice(0, MAX_ROUTES)
    .flatMap(({ plan, stalled }) =>
      plan.joining.map((to, index) => route(centre(plan.leaving[index]), centre(to), stalled)),
    );
  render(canvas, routes);
}

function route(from, to, stalled) {
  if (!to) return null;
  const goal = h("circle", { cx: to.x, cy: to.y, r: 5 });
  return h("g", { class: stalled ? "stalled" : "" }, from && h("path", { d: arc(from, to) }), goal);
}

function arc(from, to) {
  const [dx, dy] = [to.x - from.x, to.y - from.y];
  const length = Math.hypot(dx, dy) || 1;
  const bend = Math.max(40, length / 5) / length;
  const [x, y] = [from.x + dx / 2 + dy * bend, from.y + dy / 2 - Math.abs(dx) * bend];
  return `M${from.x},${from.y}Q${x},${y} ${to.x},${to.y}`;
}
