#include "rack/host_shares.h"

#include <cmath>

namespace gangway::rack {
namespace {

// All shares are in seconds of the uplink. These two are what a host may hold. They are less than
// the receiving rack lets this one hold: see AskQueue.
constexpr double kShare = 0.15;
constexpr double kShareInPause = 0.2;
// Once a host gets no more grants, each byte that it holds may yet be charged in advance, and again
// when it is retransmitted.
constexpr double kReportedShare = 0.2;
constexpr double kBelievedShare = kReportedShare + 2 * kShareInPause;
// Under a lower cap, the few grants that each connection needs would use up those shares.
constexpr double kLeastRate = kMiB;

// What a host may have while a neighbour goes short. A recovery leaves the moves as much.
constexpr double kShareBesideOthers = 7.0 / 8;
constexpr Duration kLongWait = 100ms;  // the most that bulk senders' priorities are meant to cause
constexpr Duration kShortFor = 2s;

constexpr Duration kFadesIn = 1s;
constexpr Duration kLookAgain = 5ms;

}  // namespace

void HostShares::Host::fade() {
  const Time before = std::exchange(faded_at, now());
  const double kept = std::exp(-to_seconds(faded_at - before) / to_seconds(kFadesIn));
  for (double* bytes : {&reported.front(), &reported.back(), &asked, &asked_in_pauses})
    *bytes *= kept;
}

Task<HostShares::Asking> HostShares::await_room(std::string host, Use use, uint64_t bytes,
                                                bool is_paused, double rate) {
  const double scale = std::max(rate, kLeastRate);
  Host& own = hosts_[host];
  while (!stopped_) {
    own.fade();
    const double reported = std::ranges::max(own.reported);
    // A paused guest does not pay for its earlier rounds.
    const double taken = reported + (is_paused ? own.asked_in_pauses : own.asked);
    if (own.held[use] >= (is_paused ? kShareInPause : kShare) * scale) {
      co_await own.released.wait();
    } else if ((!is_paused && reported >= kReportedShare * scale) ||
               (now() < own.neighbour_is_short_until && taken >= kShareBesideOthers * rate)) {
      co_await own.released.wait(now() + kLookAgain);
    } else {
      break;
    }
  }
  own.held[use] += bytes;
  own.asked += bytes;
  if (is_paused) own.asked_in_pauses += bytes;
  co_return Asking(nullptr, [this, host, use, bytes](void*) { note_release(host, use, bytes); });
}

void HostShares::note_release(const std::string& host, Use use, uint64_t bytes) {
  Host& own = hosts_[host];
  own.held[use] -= std::min(bytes, own.held[use]);
  own.released.notify();
}

void HostShares::note_wait(const std::string& asker, Duration waited) {
  if (waited < kLongWait) return;
  for (auto& [name, host] : hosts_) {
    if (name != asker) host.neighbour_is_short_until = now() + kShortFor;
  }
}

uint64_t HostShares::believe(const std::string& host, bool is_inbound, uint64_t bytes,
                             double rate) {
  Host& own = hosts_[host];
  own.fade();
  const double room = kBelievedShare * std::max(rate, kLeastRate) - own.reported[is_inbound];
  bytes = std::clamp<double>(room, 0, bytes);
  own.reported[is_inbound] += bytes;
  return bytes;
}

void HostShares::stop() {
  stopped_ = true;
  for (auto& [name, host] : hosts_) host.released.notify();
}

}  // namespace gangway::rack
