// The part of Log that deals with the other hosts of a growing log.
#include <algorithm>

#include "vault/log.h"

namespace gangway::vault {

void Log::add_peer(const std::shared_ptr<Peer>& peer) {
  std::erase_if(peers_, [&](const auto& known) { return known.expired() || known.lock() == peer; });
  peers_.push_back(peer);
}

bool Log::is_peer(const std::string& host) const {
  return std::ranges::any_of(open_peers(), [&](auto& peer) { return peer->host() == host; });
}

std::vector<std::shared_ptr<Log::Peer>> Log::open_peers() const {
  std::vector<std::shared_ptr<Peer>> open;
  for (const auto& known : peers_) {
    if (auto peer = known.lock(); peer && peer->is_connected()) open.push_back(std::move(peer));
  }
  return open;
}

std::vector<Extent> Log::shared_with_peers() const {
  if (open_peers().empty()) return {};
  return {put_.begin(), put_.end()};
}

Task<> Log::repair_from_peers(Extent extent) {
  for (const std::shared_ptr<Peer>& peer : open_peers()) {
    const auto fetch = [&]() -> Task<> {
      const Buffer bytes = co_await peer->fetch(*this, extent);
      if (bytes.size() != extent.size()) throw Error(Error::kCorrupt, "another frame");
      co_await wait_for_capacity();
      co_await put_if_vacant(extent, Frame::check(key_, bytes));
    };
    if (!co_await try_await(fetch())) co_return;
  }
  put_.erase(extent);
  throw Error(Error::kCorrupt, "no other host could repair a frame of log {:016x}", id());
}

}  // namespace gangway::vault
