#include "net/handshakes.h"

#include <spdlog/spdlog.h>

namespace gangway::net {

Task<std::optional<Error>> Handshakes::run(std::string from, Task<> handshake,
                                           std::function<void()> close) {
  make_room(from);
  open_[from].push_back(&close);
  std::optional<Error> error = co_await try_await(std::move(handshake));
  open_[from].remove(&close);
  if (open_[from].empty()) open_.erase(from);
  co_return error;
}

void Handshakes::make_room(const std::string& from) {
  size_t all = 0;
  auto* longest = &open_[from];
  const bool is_at_own_limit = longest->size() >= kMaxEach;
  for (auto& [address, handshakes] : open_) {
    all += handshakes.size();
    if (handshakes.size() > longest->size()) longest = &handshakes;
  }
  if (all < kMaxInAll && !is_at_own_limit) return;
  if (now() >= next_warning_) {
    next_warning_ = now() + 10s;
    spdlog::warn("too many handshakes are open, so one from {} ends the oldest", from);
  }
  (*longest->front())();
  longest->pop_front();
}

}  // namespace gangway::net
