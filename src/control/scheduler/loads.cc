#include "control/scheduler/loads.h"

#include <algorithm>
#include <cmath>

#include "base/units.h"

namespace gangway::control {
namespace {

using Phase = Situation::Phase;

// ---- Uplinks

// An uplink has one move for each part of this size, so that it is full from the first moment even
// if hosts are slow. Faster hosts only wait more.
constexpr double kCapForEachMove = 50e6;  // bytes a second
constexpr int kLeastMoves = 4;
// Its moves could together send this many times the cap. Those that wait fill the gap when one
// ends.
constexpr double kOversubscription = 1.5;
// A move that hardly sends still counts for this much, or an uplink that stands still would draw
// all moves.
constexpr double kLeastWeight = 0.25;
// A move is replaced this many seconds before its cold pages run out. A domain takes up to a second
// to send its first page, leaders report four times a second, and what is left is only an estimate.
constexpr double kLookaheadForDomain = 2.5;
constexpr double kLookaheadForEmulated = 0.5;
// A move that has shown no pace after this many seconds is late, and counts for less and less.
constexpr double kUsualStart = 2;
// Emulated guests start at once, and are not limited by cores. A rack sends this many more of them
// than moves_for_cap(), however small they are.
constexpr int kMoreEmulated = 20;

// A move is critical once this many times its work, at the best speed that a move has shown, would
// outlast the drain. Moves that wait for the uplink show too little, so that speed has a floor.
constexpr double kCriticalMargin = 4;
constexpr double kLeastBestSpeed = 100e6;
// A source with this many moves starts no critical one. Near the end all are critical, and they
// would only slow each other down (journal/full-size-schedule.md).
constexpr int kEnoughForCritical = 3;

// A guest is a heavy writer if its writes take this share of the cap. Two of them might both fail
// to converge where either would alone, so the second waits for the first.
constexpr double kHeavyWriteShare = 0.125;
// It waits no longer once this many times its Guest::host_seconds would outlast the drain.
constexpr double kMarginForWriters = 6;

// ---- Hosts

// These bound the memory and the threads that moves take from a host. Between them, it has one move
// for every two cores.
constexpr int kMovesOfSmallHost = 8;
constexpr int kMovesOfLargeHost = 12;
constexpr int kMovesOfStarvedHost = 4;
constexpr int kLeastUnproven = 4;  // large moves that start at once; or one for every four cores
// A move with less work than this consists of waiting for libvirt, on any host.
constexpr double kLargeWork = 64 * kMiB;
// A domain is small beside the moves of a host that does its work in this time.
constexpr double kSmallSeconds = 0.25;
constexpr int kCoresForSmallStart = 8;
// A host is at its limit although its moves wait for this share of the time, since it works on
// other pages meanwhile. Such a host's moves waited for 20 to 55%, and the others' for over 90%.
constexpr double kWaitingAtTheLimit = 0.6;

// The ends of domains' moves for each core. A move sleeps for much of its time.
int ends_for_each_core(Strain strain) {
  return strain == Strain::kStarved ? 1 : strain == Strain::kCrowded ? 2 : 3;
}

int slots_of(const Situation::Host& host) {
  return std::clamp<int>(host.cores / 2, kMovesOfSmallHost, kMovesOfLargeHost);
}

bool is_starting(const Situation::Guest& guest) {
  return guest.phase == Phase::kSending && !guest.pace && guest.seconds_open <= kUsualStart;
}

// It may be waiting for a hook, or for a host that hangs.
bool is_late(const Situation::Guest& guest) {
  return guest.phase == Phase::kSending && !guest.pace && guest.seconds_open > kUsualStart;
}

}  // namespace

int moves_for_cap(double cap) {
  return std::max<int>(kLeastMoves, std::lround(cap / kCapForEachMove));
}

Loads::Loads(const Situation& situation)
    : situation_(situation), hosts_(situation.hosts.size()), racks_(situation.caps.size()) {
  std::map<uint64_t, int> numbers;
  for (size_t host = 0; host < hosts_.size(); ++host) {
    hosts_[host].machine =
        numbers.try_emplace(situation.hosts[host].processors, numbers.size()).first->second;
  }
  machines_.resize(numbers.size());
  for (const Guest& guest : situation.guests) count(guest, +1);
}

void Loads::count(const Guest& guest, int sign) {
  if (guest.phase == Phase::kSilent) {
    unheard_.emplace(guest.source, guest.destination);
    return;
  }
  if (guest.phase == Phase::kEnding) {
    for (const int host : {guest.source, guest.destination}) hosts_[host].ending += sign;
    return;
  }
  Rack& from = racks_[rack_of(guest.source)];
  from.bytes_left += sign * guest.bytes_left;
  hosts_[guest.destination].bound_work += sign * guest.work * guest.share_left;
  if (guest.phase == Phase::kWaiting) {
    from.waiting_bytes += sign * guest.bytes_left;
    hosts_[guest.source].waiting_work += sign * guest.work;
    return;
  }
  from.heavy_writers += sign * is_heavy_writer(guest);
  of_drain_[{guest.drain, rack_of(guest.source)}] += sign;
  of_drain_[{guest.drain, kAllRacks}] += sign;
  for (const int host : {guest.source, guest.destination}) count_end(host, guest, sign);
  if (guest.phase == Phase::kSending) count_on_uplinks(guest, sign);
}

void Loads::count_end(int number, const Guest& guest, int sign) {
  Host& host = hosts_[number];
  host.moves += sign;
  if (is_starting(guest)) {
    host.unproven += sign * (guest.work >= kLargeWork);
  } else if (guest.phase == Phase::kSending && guest.pace) {
    host.measured += sign;
    host.work_left += sign * guest.work * guest.share_left;
    host.work_per_second += sign * guest.work * guest.pace->share_per_second;
    host.waiting += sign * guest.pace->waiting;
  }
  if (!guest.is_domain) return;
  Machine& machine = machines_[host.machine];
  machine.ends += sign;
  machine.starting += sign * is_starting(guest);
  machine.alone += sign * guest.wants_quiet_hosts;
}

void Loads::count_on_uplinks(const Guest& guest, int sign) {
  const int from = rack_of(guest.source), to = rack_of(guest.destination);
  racks_[from].emulated += sign * (!guest.is_domain && !is_excused(guest));
  if (guest.pace) {
    racks_[from].best_speed =
        std::max(racks_[from].best_speed, guest.work * guest.pace->share_per_second);
  }
  if (from == to) return;
  racks_[from].out += sign * weight_of(guest, situation_.caps[from]);
  racks_[to].in += sign * weight_of(guest, situation_.caps[to]);
}

// Whether it is known why a move hardly sends. It must then not keep others from the uplink.
bool Loads::is_excused(const Guest& guest) const {
  return situation_.hosts[guest.source].is_slow || situation_.hosts[guest.destination].is_slow ||
         is_late(guest);
}

// The share of one move's place on an uplink that this move will use in the next few seconds.
double Loads::weight_of(const Guest& guest, double cap) const {
  const double each = cap / moves_for_cap(cap);
  const double lookahead = guest.is_domain ? kLookaheadForDomain : kLookaheadForEmulated;
  const double by_size = std::min(1.0, guest.bytes_left / (each * lookahead));
  if (!guest.pace) {
    const double lateness = std::max(1.0, guest.seconds_open / kUsualStart);
    return std::min(by_size, 1 / (lateness * lateness));
  }
  const double by_pace =
      guest.pace->bytes_per_second / (kOversubscription * each) + guest.pace->waiting;
  return std::min(by_size, is_excused(guest) ? by_pace : std::max(kLeastWeight, by_pace));
}

bool Loads::is_heavy_writer(const Guest& guest) const {
  return guest.write_bytes_per_second >= kHeavyWriteShare * situation_.caps[rack_of(guest.source)];
}

bool Loads::has_room_on_path(const Guest& guest) const {
  const int from = rack_of(guest.source), to = rack_of(guest.destination);
  const double cap = situation_.caps[from];
  const double seconds_left = racks_[from].bytes_left / cap;
  if (!has_room(guest.source, guest)) return false;
  if (is_heavy_writer(guest) && racks_[from].heavy_writers > 0 &&
      kMarginForWriters * guest.host_seconds <= seconds_left) {
    return false;
  }
  const double speed = std::max(racks_[from].best_speed, kLeastBestSpeed);
  const bool is_critical = kCriticalMargin * guest.work / speed > seconds_left;
  if (is_critical && hosts_[guest.source].moves < kEnoughForCritical) return true;
  if (!guest.is_domain && racks_[from].emulated >= moves_for_cap(cap) + kMoreEmulated) return false;
  if (from == to) return true;
  // A drain's first move does not wait for those of a longer one.
  return moves_of_drain(guest.drain, from) == 0 ||
         (racks_[from].out < moves_for_cap(cap) &&
          racks_[to].in < moves_for_cap(situation_.caps[to]));
}

// What a host's first moves do to it shows only after a second or so. Until then it gets no more
// large ones than it has cores for.
bool Loads::has_room(int number, const Guest& guest) const {
  const Situation::Host& host = situation_.hosts[number];
  const int most_unproven = std::max<int>(kLeastUnproven, host.cores / 4);
  if (!has_a_slot(number, guest) || hosts_[number].unproven >= most_unproven) return false;
  if (!guest.is_domain) return true;
  return has_cores(number, guest) && (!has_enough_to_send(number) || fits_between(number, guest) ||
                                      shares_an_uplink_with_many(guest));
}

bool Loads::has_a_slot(int number, const Guest& guest) const {
  const Situation::Host& host = situation_.hosts[number];
  const int slots =
      guest.is_domain && host.strain == Strain::kStarved ? kMovesOfStarvedHost : slots_of(host);
  const Host& load = hosts_[number];
  if (unheard_.contains({guest.source, number})) return false;
  return !host.is_silent && load.moves < slots && load.moves + load.ending < 2 * slots_of(host);
}

// Two large moves can keep a busy host busy, and more would only reach their pauses together. So it
// gets another just in time to take the place of one.
bool Loads::has_enough_to_send(int number) const {
  const Host& host = hosts_[number];
  if (situation_.hosts[number].strain == Strain::kNone || host.measured == 0) return false;
  const bool is_running_out = host.work_left < kLookaheadForDomain * host.work_per_second;
  return host.measured + host.unproven >= 2 && (!is_running_out || host.unproven >= 2);
}

// Each move then gets only its share of the uplink, and two of those keep no host busy. A host that
// has lost cores to others seems busy all the same, and would fall ever further behind.
bool Loads::shares_an_uplink_with_many(const Guest& guest) const {
  const int from = rack_of(guest.source), to = rack_of(guest.destination);
  return from != to && (2 * racks_[from].out > moves_for_cap(situation_.caps[from]) ||
                        2 * racks_[to].in > moves_for_cap(situation_.caps[to]));
}

// A small domain's move is mostly libvirt's work, and leaves the uplink idle. So it runs beside the
// large ones of a busy host, and not after them.
bool Loads::fits_between(int number, const Guest& guest) const {
  const Situation::Host& host = situation_.hosts[number];
  return host.strain == Strain::kBusy &&
         guest.work < kSmallSeconds * hosts_[number].work_per_second &&
         hosts_[number].unproven < std::max<int>(2, host.cores / kCoresForSmallStart);
}

// Moves that start together also pause together, so no more start at once than a crowded host runs.
bool Loads::has_cores(int number, const Guest& guest) const {
  const Situation::Host& host = situation_.hosts[number];
  const Machine& machine = machines_[hosts_[number].machine];
  if (host.cores == 0 || machine.ends == 0) return true;
  const int cores = host.cores;
  return !guest.wants_quiet_hosts && machine.alone == 0 &&
         machine.ends < cores * ends_for_each_core(host.strain) &&
         machine.starting < cores * ends_for_each_core(Strain::kCrowded);
}

bool Loads::holds_its_moves_back(int number) const {
  const Host& host = hosts_[number];
  return host.measured > 0 && host.waiting < kWaitingAtTheLimit * host.measured;
}

int Loads::moves_of_drain(int drain, int rack) const {
  const auto found = of_drain_.find({drain, rack});
  return found == of_drain_.end() ? 0 : found->second;
}

}  // namespace gangway::control
