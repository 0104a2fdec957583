// The latest roll, the guests that need attention, and the events.
import {byId, count, element} from './parts.js';

const STEPS = {RUNNING: 'running the command', BOOTING: 'waiting for its hosts'};

function drawRows(id, rows) {
  byId(id).closest('section').hidden = rows.length === 0;
  byId(id).replaceChildren(...rows.map(row => element('tr', '', ...row.map(cell => element('td', '', cell)))));
}

export function drawRoll(rolls) {
  const roll = rolls.findLast(each => ['RUNNING', 'STOPPED'].includes(each.state)) ?? rolls.at(-1);
  byId('roll').hidden = !roll;
  if (!roll) return;
  const done = roll.racks.filter(rack => rack.step === 'DONE').length;
  byId('roll-title').textContent =
      `Roll ${roll.id}: ${done} of ${roll.racks.length} racks done, in ${count(roll.moves.committed)} moves`;
  byId('roll-state').className = {RUNNING: 'leaving', DONE: 'entering'}[roll.state] ?? 'bad';
  byId('roll-state').textContent =
      roll.state === 'STOPPED' ? `Stopped at ${roll.stopped_because}` : roll.state.toLowerCase();
  byId('roll-racks').replaceChildren(...roll.racks.map(rack => element(
      'span', rack.failure ? 'bad' : {WAITING: 'idle', DONE: 'entering'}[rack.step] ?? 'leaving',
      `${rack.name}: ${STEPS[rack.step] ?? rack.step.toLowerCase()}`)));
}

export function drawStayed(drain) {
  const rows = (guests, what) => guests.map(guest => [guest.guest, guest.source, what, guest.reason]);
  drawRows('stayed', !drain ? [] : [
    ...rows(drain.lost.filter(guest => !guest.destination), 'down'),
    ...rows(drain.stranded, 'stranded'),
    ...rows(drain.refusals, 'stayed'),
    ...rows(drain.gone, 'gone'),
    ...rows(drain.kind === 'STAGE_PAGES' ? drain.staged.shortfalls : [], 'not staged'),
    ...drain.shut_down.map(guest => [guest, '', 'shut down', 'it could not move']),
  ]);
}

export function drawEvents(events) {
  drawRows('events', [...events].reverse().map(event =>
    [new Date(event.unix_ms).toLocaleString(), event.actor, event.kind, `${event.subject}: ${event.text}`]));
}
