import {byId, bytes, element, rate, shape, share, time} from './parts.js';

const [LEFT, RIGHT, TOP, BOTTOM] = [40, 404, 10, 168];  // within the charts' viewBox

// Round numbers from 0 to `most`.
function ticks(most) {
  const power = 10 ** Math.floor(Math.log10(most / 4));
  const step = Math.max(1, [1, 2, 5, 10].find(n => n * power >= most / 5) * power);
  return Array.from({length: Math.floor(most / step) + 1}, (_, i) => i * step);
}

// Clears a chart, draws its axes, and returns its scales.
function frame(chart, width, height, labelX, labelY) {
  const x = value => LEFT + (RIGHT - LEFT) * value / width;
  const y = value => BOTTOM - (BOTTOM - TOP) * value / height;
  chart.replaceChildren(
      ...ticks(height).flatMap(value => [
        shape('line', {class: 'grid', x1: LEFT, x2: RIGHT, y1: y(value), y2: y(value)}),
        shape('text', {x: LEFT - 6, y: y(value) + 4, 'text-anchor': 'end'}, labelY(value)),
      ]),
      ...ticks(width).map(value =>
        shape('text', {x: x(value), y: BOTTOM + 16, 'text-anchor': 'middle'}, labelX(value))));
  return {x, y};
}

// As a share of each uplink's own cap, which may differ from rack to rack and change over time.
export function drawUplinks(drain, history) {
  const chart = byId('uplinks');
  const {x, y} = frame(chart, Math.max(drain.elapsed_seconds, 5), 112,
                       seconds => `${seconds} s`, percent => `${percent}%`);
  for (const link of history.uplinks) {
    const sum = values => values.reduce((a, b) => a + b, 0);
    const leaving = sum(link.out_bits_per_second) >= sum(link.in_bits_per_second);
    const points = link.seconds.map((seconds, i) => `${x(seconds)},${y(100 * link.share_of_cap[i])}`);
    chart.append(shape('polyline', {class: leaving ? 'leaving' : 'entering', points: points.join(' ')},
                       shape('title', {}, link.rack)));
  }
  chart.append(shape('line', {class: 'limit', x1: LEFT, x2: RIGHT, y1: y(100), y2: y(100)}),
               shape('text', {x: RIGHT, y: y(100) - 5, 'text-anchor': 'end'},
                     `cap ${rate(drain.cap_bits_per_second)}`));
}

export function drawPauses(drain, moves) {
  const BINS = 40;
  const pauses = moves.map(move => move.known_pause_us / 1000).filter(ms => ms > 0);
  const limit = drain.max_pause_us / 1000;
  const width = Math.max(10, Math.min(limit, 10 * drain.pause.max_ms), drain.pause.max_ms) * 1.05;
  const bins = new Array(BINS).fill(0);
  for (const ms of pauses) ++bins[Math.min(BINS - 1, Math.floor(BINS * ms / width))];

  const chart = byId('pauses');
  const {x, y} = frame(chart, width, Math.max(4, ...bins) * 1.1, ms => `${ms} ms`, String);
  const step = width / BINS;
  bins.forEach((guests, i) => chart.append(shape('rect', {
    class: i * step > limit ? 'bad' : 'entering',
    x: x(i * step), width: x(step) - LEFT - 1, y: y(guests), height: BOTTOM - y(guests),
  }, shape('title', {}, `${guests} paused for about ${time((i + 0.5) * step / 1000)}`))));
  if (limit > width) return;
  chart.append(shape('line', {class: 'limit', x1: x(limit), x2: x(limit), y1: TOP, y2: BOTTOM}),
               shape('text', {x: x(limit) - 5, y: TOP + 8, 'text-anchor': 'end'}, 'limit'));
}

// A waterfall from the guests' memory down to what crossed the core.
export function drawSavings(savings) {
  const again = savings.rewritten_bytes + savings.retried_bytes;
  const whole = savings.memory_bytes + again + savings.open_bytes;
  const row = (label, tone, from, size, sign = '') => {
    const bar = element('i', tone);
    bar.style.marginLeft = share(Math.max(0, from), whole);
    bar.style.width = share(Math.min(size, whole), whole);
    return [element('span', '', label), element('span', '', bar), element('b', '', sign + bytes(size))];
  };
  let left = whole;
  const saved = (label, size) => row(label, 'entering', left -= size, size, '−');
  byId('savings').replaceChildren(
      ...row('Memory moved', 'idle', 0, savings.memory_bytes),
      ...row('Rewritten or retried', 'idle', savings.memory_bytes, again, '+'),
      ...(savings.open_bytes > 0 ?
          row('Open moves', 'idle', savings.memory_bytes + again, savings.open_bytes, '+') : []),
      ...saved('Zero pages', savings.zero_bytes),
      ...saved('Already on the host', savings.host_bytes),
      ...saved('Already in the rack', savings.rack_bytes),
      ...saved('Compression', savings.compression_bytes),
      ...saved('Similar pages', savings.similarity_bytes),
      ...row('Crossed the core', 'leaving', 0, savings.wire_bytes));
}
