#include "control/scheduler/decide.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "control/scheduler/loads.h"
#include "control/scheduler/precedence.h"

namespace gangway::control {
namespace {

using Guest = Situation::Guest;
using Phase = Situation::Phase;

constexpr int kMostHungHostsLeft = 2;  // by one guest
// A host that could run a guest may first have to be asked, so a start looks at only a few.
constexpr size_t kOtherHostsTried = 3;
// A move's own work counts this many times in its priority, besides its source's. The largest moves
// would otherwise end last, and alone.
constexpr double kWeightOfOwnWork = 6;

class Decider {
 public:
  Decider(const Situation& situation, const Permissions& permissions)
      : situation_(situation), permissions_(permissions), guests_(situation.guests) {
    hosts_in_.resize(situation.caps.size());
    for (int host = 0; host < std::ssize(situation.hosts); ++host) {
      spare_memory_.push_back(situation.hosts[host].spare_memory);
      if (!is_shunned(host) && !situation.hosts[host].is_silent)
        hosts_in_[situation.hosts[host].rack].push_back(host);
    }
  }

  Decision run() {
    for (int guest = 0; guest < std::ssize(guests_); ++guest) {
      if (should_leave_its_host(guests_[guest])) divert(guest);
    }
    start_moves();
    start_last_tries();
    set_priorities();
    return std::move(decision_);
  }

 private:
  // The guests of one drain that wait on one source for one rack, with the next at the back.
  using Line = std::vector<int>;

  int rack_of(int host) const { return situation_.hosts[host].rack; }
  bool is_shunned(int host) const {
    return situation_.hosts[host].is_slow || situation_.hosts[host].is_failing;
  }

  // ---- Destinations

  // A domain that leaves a slow host must fetch from there what it has sent, so it stays once it is
  // half done. A failing host keeps the moves that it has begun, since they are the best test of
  // it.
  bool should_leave_its_host(const Guest& guest) const {
    if (guest.is_bound || !is_shunned(guest.destination)) return false;
    if (guest.phase == Phase::kWaiting) return true;
    if (guest.phase != Phase::kSending && guest.phase != Phase::kConverging) return false;
    if (situation_.hosts[guest.destination].is_slow)
      return !guest.is_domain || (guest.phase == Phase::kSending && guest.share_left > 0.5);
    return guest.awaits_destination && guest.hosts_left < kMostHungHostsLeft;
  }

  // Only memory that the plan has not given away counts, so the rest of the plan still fits.
  std::vector<int> other_hosts_for(const Guest& guest) const {
    std::vector<int> hosts;
    for (const int host : hosts_in_[rack_of(guest.destination)]) {
      if (host != guest.destination && std::cmp_greater_equal(spare_memory_[host], guest.memory))
        hosts.push_back(host);
    }
    return hosts;
  }

  void change_destination(Guest& guest, int host) {
    loads_.count(guest, -1);
    spare_memory_[host] -= guest.memory;
    guest.destination = host;
    loads_.count(guest, +1);
  }

  void divert(int number) {
    Guest& guest = guests_[number];
    std::vector<int> hosts = other_hosts_for(guest);
    std::ranges::stable_sort(hosts, {}, [&](int host) { return loads_.work_bound_for(host); });
    for (const int host : hosts) {
      if (guest.phase != Phase::kWaiting && guest.is_domain && !loads_.has_a_slot(host, guest))
        continue;
      if (!permissions_.may_divert(number, host)) continue;
      decision_.diversions.push_back({number, host});
      return change_destination(guest, host);
    }
  }

  // The plan has weighed much that this does not, so it is left only for a reason. A better host's
  // answer is awaited, since another guest can start meanwhile.
  std::optional<int> choose_destination(int number) const {
    const Guest& guest = guests_[number];
    const int planned = guest.destination;
    const bool has_room = loads_.has_room(planned, guest);
    if (!guest.is_bound && !guest.has_pages_there &&
        (!has_room || loads_.holds_its_moves_back(planned))) {
      std::vector<int> hosts = other_hosts_for(guest);
      std::erase_if(hosts, [&](int host) {
        return !loads_.has_room(host, guest) ||
               (has_room && loads_.moves_of(host) + 2 > loads_.moves_of(planned));
      });
      std::ranges::stable_sort(hosts, {}, [&](int host) {
        return std::pair(loads_.moves_of(host), -spare_memory_[host]);
      });
      hosts.resize(std::min(hosts.size(), kOtherHostsTried));
      for (const int host : hosts) {
        if (permissions_.may_start(number, host)) return host;
      }
      const auto will_answer = [&](int host) { return permissions_.is_being_asked(number, host); };
      if (std::ranges::any_of(hosts, will_answer)) return {};
    }
    if (has_room && permissions_.may_start(number, planned)) return planned;
    return {};
  }

  // ---- Starts

  // The order in which waiting guests get their turn: the greatest first.
  //
  // Within a rank, drains take turns. Racks that send into the same rack finish together,
  // and so do the sources of a rack. Within a source, the plan's order holds.
  auto urgency(int number) const {
    const Guest& guest = guests_[number];
    const int rack = rack_of(guest.source);
    return std::tuple(guest.rank, -loads_.moves_of_drain(guest.drain),
                      loads_.waiting_seconds_out_of(rack), loads_.waiting_work_on(guest.source),
                      -number);
  }

  bool has_room_on_path(const Guest& guest) const {
    if (precedence_.must_wait(guest)) return false;
    return loads_.has_room_on_path(guest) ||
           (precedence_.may_overtake(guest) && loads_.has_room(guest.source, guest));
  }

  std::vector<Line> form_lines() const {
    std::map<std::tuple<int, int, int>, Line> by_path;
    for (int number = std::ssize(guests_) - 1; number >= 0; --number) {
      const Guest& guest = guests_[number];
      if (guest.phase == Phase::kWaiting && !guest.is_last_try && has_room_on_path(guest))
        by_path[{guest.drain, guest.source, rack_of(guest.destination)}].push_back(number);
    }
    std::vector<Line> lines;
    lines.reserve(by_path.size());
    for (auto& [path, line] : by_path) {
      std::ranges::stable_sort(line, {}, [&](int number) { return guests_[number].rank; });
      lines.push_back(std::move(line));
    }
    return lines;
  }

  // Each start only takes room, so a guest that is passed over need not be looked at again.
  void start_moves() {
    std::vector<Line> lines = form_lines();
    const auto of_next = [&](const Line& line) { return urgency(line.back()); };
    std::ranges::make_heap(lines, {}, of_next);
    while (!lines.empty()) {
      std::ranges::pop_heap(lines, {}, of_next);
      const bool has_started = try_to_start(lines.back().back());
      lines.back().pop_back();
      if (lines.back().empty()) {
        lines.pop_back();
      } else {
        std::ranges::push_heap(lines, {}, of_next);
      }
      if (has_started) std::ranges::make_heap(lines, {}, of_next);
    }
  }

  // What has made its pauses late may lie anywhere in its racks. But it does not wait for a few
  // slow hosts, which may need as long again as all the others.
  void start_last_tries() {
    std::map<int, std::vector<int>> by_drain;
    for (int number = 0; number < std::ssize(guests_); ++number) {
      const Guest& guest = guests_[number];
      if (guest.phase == Phase::kWaiting && guest.is_last_try)
        by_drain[guest.drain].push_back(number);
    }
    for (const auto& [drain, numbers] : by_drain) {
      const std::vector<bool> is_calm = half_idle_racks(drain);
      for (const int number : numbers) {
        const Guest& guest = guests_[number];
        if (is_calm[rack_of(guest.source)] && is_calm[rack_of(guest.destination)])
          try_to_start(number);
      }
    }
  }

  // By rack: whether that drain's other moves leave most of its hosts and of its uplink alone.
  std::vector<bool> half_idle_racks(int drain) const {
    std::vector<int> moves(situation_.caps.size()), idle_over_busy(moves.size());
    std::vector<bool> is_busy(situation_.hosts.size());
    for (const Guest& guest : guests_) {
      const bool is_open = guest.phase != Phase::kWaiting && guest.phase != Phase::kEnding;
      if (guest.drain != drain || !is_open || guest.is_last_try) continue;
      for (const int host : {guest.source, guest.destination}) {
        is_busy[host] = true;
        ++moves[rack_of(host)];
      }
    }
    for (int host = 0; host < std::ssize(is_busy); ++host)
      idle_over_busy[rack_of(host)] += is_busy[host] ? -1 : 1;
    std::vector<bool> is_calm(moves.size());
    for (size_t rack = 0; rack < moves.size(); ++rack) {
      is_calm[rack] =
          idle_over_busy[rack] > 0 && 2 * moves[rack] < moves_for_cap(situation_.caps[rack]);
    }
    return is_calm;
  }

  bool try_to_start(int number) {
    Guest& guest = guests_[number];
    if (!has_room_on_path(guest)) return false;
    const std::optional<int> host = choose_destination(number);
    if (!host) return false;
    if (*host != guest.destination) change_destination(guest, *host);
    loads_.count(guest, -1);
    precedence_.count(guest, -1);
    guest.phase = Phase::kSending;
    precedence_.count(guest, +1);
    loads_.count(guest, +1);
    decision_.starts.push_back({number, *host});
    return true;
  }

  // ---- Priorities

  // A guest that writes as fast as an equal share of the uplink is as pressing as any. Each second
  // of its move adds to what it must send, and its rounds should end while others fill the uplink.
  void set_priorities() {
    std::map<std::pair<int, int>, double> of_source, most;  // by drain, and by host or rack
    for (const Guest& guest : guests_)
      of_source[{guest.drain, guest.source}] += guest.work * guest.share_left;
    const auto backlog = [&](const Guest& guest) {
      return of_source.at({guest.drain, guest.source}) +
             kWeightOfOwnWork * guest.work * guest.share_left;
    };
    for (const Guest& guest : guests_) {
      if (guest.phase != Phase::kSending) continue;
      double& known = most[{guest.drain, rack_of(guest.source)}];
      known = std::max(known, backlog(guest));
    }
    for (const Guest& guest : guests_) {
      float& priority = decision_.priorities.emplace_back();
      if (guest.phase != Phase::kSending) continue;
      const int rack = rack_of(guest.source);
      const double writes = guest.write_bytes_per_second / situation_.caps[rack] *
                            loads_.moves_of_drain(guest.drain, rack);
      priority = std::clamp(writes, backlog(guest) / (most.at({guest.drain, rack}) + 1), 1.0);
      priority = precedence_.priority(guest).value_or(priority);
    }
  }

  const Situation& situation_;
  const Permissions& permissions_;
  std::vector<Guest> guests_;  // as they will be once the decision is carried out
  Loads loads_{situation_};
  Precedence precedence_{situation_};
  std::vector<int64_t> spare_memory_;       // by host
  std::vector<std::vector<int>> hosts_in_;  // by rack: those that may take another's guests
  Decision decision_;
};

}  // namespace

Decision decide(const Situation& situation, const Permissions& permissions) {
  return Decider(situation, permissions).run();
}

}  // namespace gangway::control
