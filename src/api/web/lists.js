// The open rolls or else the latest, the guests that need attention, and the events.
import {byId, count, element} from './parts.js';

const STEPS = {RUNNING: 'running the command', BOOTING: 'waiting for its hosts'};

function drawRows(id, rows) {
  byId(id).closest('section').hidden = rows.length === 0;
  byId(id).replaceChildren(...rows.map(row => element('tr', '', ...row.map(cell => element('td', '', cell)))));
}

function titleOf(roll) {
  const done = roll.racks.filter(rack => rack.step === 'DONE').length;
  return `Roll ${roll.id}: ${done} of ${roll.racks.length} racks done, in ${count(roll.moves.committed)} moves`;
}
const toneOf = roll => ({RUNNING: 'leaving', DONE: 'entering'}[roll.state] ?? 'bad');
const stateOf = roll => roll.state === 'STOPPED' ? `Stopped at ${roll.stopped_because}` : roll.state.toLowerCase();

export function drawRoll(rolls) {
  const open = rolls.filter(each => ['RUNNING', 'STOPPED'].includes(each.state));
  const roll = open.pop() ?? rolls.at(-1);
  byId('roll').hidden = !roll;
  if (!roll) return;
  byId('roll-title').textContent = titleOf(roll);
  byId('roll-state').className = toneOf(roll);
  byId('roll-state').textContent = stateOf(roll);
  byId('other-rolls').replaceChildren(...open.map(
      each => element('p', 'legend', element('span', toneOf(each), `${titleOf(each)}. ${stateOf(each)}`))));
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
