// The open rolls or else the latest, the moving and slowed guests, those that need attention, the
// cordons and the events.
import {byId, bytes, count, element, percent, time} from './parts.js';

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

function gauge(part, tone, text) {
  const filled = element('i', '');
  filled.style.width = percent(part);
  return element('span', `gauge ${tone}`, element('span', '', filled), text);
}

export function drawMoving(drain) {
  drawRows('moving', (drain?.moving ?? []).map(move => [
    move.guest, move.tenant, move.source, move.destination, time(move.seconds),
    gauge(move.share_sent, 'entering', percent(move.share_sent)), `${bytes(move.write_bytes_per_second)}/s`,
    move.throttle > 0 ? gauge(move.throttle, 'bad', `slowed by ${percent(move.throttle)}`) : 'none',
  ]));
}

export function drawSlowed(guests) {
  const clock = unix_ms => unix_ms ? new Date(unix_ms).toLocaleString() : '';
  drawRows('slowed', guests.map(guest => [
    guest.guest, guest.tenant, clock(guest.from_unix_ms), clock(guest.until_unix_ms),
    guest.from_unix_ms ? time(guest.seconds) : '', percent(guest.throttle), percent(guest.slowdown), guest.reason,
  ]));
}

export function drawCordons(status) {
  const own = [...status.racks.flatMap(rack => rack.holds),
    ...status.hosts.flatMap(host => host.holds.filter(hold => hold.place === host.name))];
  drawRows('cordons', own.map(hold => [hold.place, hold.holder || 'an administrator', hold.roll, hold.reason]));
}

export function drawStayed(drain) {
  const rows = (guests, what, total = 0) => [
    ...guests.map(guest => [guest.guest, guest.source, what, guest.reason]),
    ...total > guests.length ? [[`and ${total - guests.length} more`, '', what, '']] : [],
  ];
  drawRows('stayed', !drain ? [] : [
    ...rows(drain.lost.filter(guest => !guest.destination), 'down', drain.moves.lost),
    ...rows(drain.unknown, 'unknown', drain.totals.unknown),
    ...rows(drain.stranded, 'stranded', drain.totals.stranded),
    ...rows(drain.refusals, 'stayed', drain.totals.refusals),
    ...rows(drain.gone, 'gone', drain.totals.gone),
    ...drain.kind === 'STAGE_PAGES' ? rows(drain.staged.shortfalls, 'not staged', drain.staged.totals.shortfalls) : [],
    ...drain.shut_down.map(guest => [guest, '', 'shut down', 'it could not move']),
  ]);
}

export function drawEvents(events) {
  drawRows('events', [...events].reverse().map(event =>
    [new Date(event.unix_ms).toLocaleString(), event.actor, event.kind, `${event.subject}: ${event.text}`]));
}
