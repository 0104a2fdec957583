#include "rack/host_shares.h"

namespace gangway::rack {
namespace {

// In seconds of the uplink. They are less than the receiving rack lets this one hold: see AskQueue.
constexpr double kShare = 0.15;
constexpr double kShareInPause = 0.2;
// Under a lower cap, the few grants that each connection needs would use up a host's share.
constexpr double kLeastRate = kMiB;

}  // namespace

Task<HostShares::Asking> HostShares::await_room(std::string host, uint64_t bytes, bool is_paused,
                                                double rate) {
  const double most = (is_paused ? kShareInPause : kShare) * std::max(rate, kLeastRate);
  Host& own = hosts_[host];
  co_await own.released.until([&] { return own.bytes < most || stopped_; });
  own.bytes += bytes;
  co_return Asking(nullptr, [this, host, bytes](void*) { note_release(host, bytes); });
}

void HostShares::note_release(const std::string& host, uint64_t bytes) {
  Host& own = hosts_[host];
  own.bytes -= std::min(bytes, own.bytes);
  own.released.notify();
}

void HostShares::stop() {
  stopped_ = true;
  for (auto& [name, host] : hosts_) host.released.notify();
}

}  // namespace gangway::rack
