// The racks and their hosts. Cells are kept from one drawing to the next, so that they fill
// smoothly and thousands of them stay cheap.
import {byId, bytes, count, element} from './parts.js';

const racks = new Map();
const hosts = new Map();
let laid = null;  // the hosts that those are for, with their racks

function lay(status) {
  racks.clear();
  hosts.clear();
  for (const {name} of status.racks) {
    const note = element('span', 'quiet');
    const cells = element('div', 'hosts');
    const card = element('div', '', element('div', 'heading', element('b', '', name), note), cells);
    racks.set(name, {card, note, cells});
  }
  for (const host of status.hosts) {
    hosts.set(host.name, element('div', '', element('i', '')));
    racks.get(host.rack).cells.append(hosts.get(host.name));
  }
  byId('map').className = status.hosts.length <= 128 ? 'roomy' : '';
  byId('map').replaceChildren(...[...racks.values()].map(rack => rack.card));
}

export function drawMap(status, drain) {
  const layout = status.hosts.map(host => `${host.rack} ${host.name}`).join();
  if (layout !== laid) lay(status);
  laid = layout;
  const leaving = new Set(drain?.places);
  const entered = new Set(
      drain?.uplinks.filter(link => link.bytes_in > link.bytes_out).map(link => link.rack));

  for (const rack of status.racks) {
    const tone = !rack.reachable ? 'bad' :
        leaving.has(rack.name) ? 'leaving' : entered.has(rack.name) ? 'entering' : 'idle';
    const {card, note} = racks.get(rack.name);
    card.className = `rack ${tone}`;
    note.textContent = rack.guests === 0 ? (rack.cordoned ? 'cordoned' : 'empty') :
                                           `${count(rack.guests)} guest${rack.guests > 1 ? 's' : ''}`;
  }
  for (const host of status.hosts) {
    const cell = hosts.get(host.name);
    cell.className = `host ${!host.live ? 'bad' : leaving.has(host.name) ? 'leaving' : ''}` +
        (host.slow ? ' slow' : '');
    cell.firstChild.style.transform = `scaleY(${host.used_bytes / host.memory_bytes})`;
    cell.title = `${host.name}: ${host.guests} guests, ${bytes(host.used_bytes)} of ` +
        `${bytes(host.memory_bytes)}${host.cordoned ? ', cordoned' : ''}${host.live ? '' : ', silent'}` +
        (host.slow ? `, slow ${host.slow}` : '');
  }
}
