// Making elements and numbers. Text only ever enters the page as text: some of it comes from guests.

export const byId = id => document.getElementById(id);

export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

export function shape(tag, attributes, ...children) {
  const made = document.createElementNS('http://www.w3.org/2000/svg', tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

function decimal(value, unit) {
  let power = 0;
  for (; value >= 999.5 && power < 4; ++power) value /= 1000;
  return `${Number(value.toPrecision(3))} ${['', 'k', 'M', 'G', 'T'][power]}${unit}`;
}

export const bytes = value => decimal(value, 'B');
export const rate = value => decimal(value, 'bps');
export const count = value => value.toLocaleString('en');
export const share = (part, whole) => `${whole > 0 ? 100 * part / whole : 0}%`;
export const percent = ratio => `${Math.round(100 * ratio)}%`;

export function time(seconds) {
  if (seconds > 0 && seconds < 1) return `${Math.round(1000 * seconds)} ms`;
  if (seconds < 120) return `${Number(seconds.toFixed(1))} s`;
  return `${Math.floor(seconds / 60)} min ${Math.floor(seconds % 60)} s`;
}
