#include "etcd/supervisor/catch_up_limiter.h"

#include <netinet/in.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>

#include <ranges>

#include "etcd/gateway.h"
#include "net/resolve.h"

namespace gangway::etcd {
namespace {

constexpr Duration kLimitsLast = 30s;  // longer than a control daemon takes to restart
constexpr Duration kProveEvery = 200ms;
// If the store loses a second member, the limit is lifted within this time.
constexpr Duration kProofLasts = 600ms;
// That host's control daemon catches up too, and may read from this member.
constexpr Duration kSlowedAfterwards = 3s;
constexpr Duration kPaceEvery = 50ms;
constexpr uint64_t kUnlimited = ~uint64_t{0};

// A connection that etcd accepts has its listener's rate until the next call, so that even its
// first bytes are slow. Throws if a socket is out of reach.
void pace_sockets(pid_t etcd, const std::map<uint32_t, uint64_t>& rates) {
  constexpr const char* kDoing = "reaching etcd's sockets";
  const File process(static_cast<int>(::syscall(SYS_pidfd_open, etcd, 0)));
  if (!process) throw system_error(kDoing);
  const uint64_t lowest = rates.empty() ? kUnlimited : std::ranges::min(std::views::values(rates));
  const auto pace = [&](const Path& link) {
    std::error_code closed;
    if (!std::filesystem::read_symlink(link, closed).string().starts_with("socket:")) return;
    const File socket(static_cast<int>(
        ::syscall(SYS_pidfd_getfd, process.descriptor(), std::stoi(link.filename()), 0)));
    if (!socket && errno != EBADF) throw system_error(kDoing);
    int listens = 0;
    socklen_t size = sizeof listens;
    if (::getsockopt(socket.descriptor(), SOL_SOCKET, SO_ACCEPTCONN, &listens, &size) != 0) return;
    sockaddr_in peer{};
    size = sizeof peer;
    ::getpeername(socket.descriptor(), reinterpret_cast<sockaddr*>(&peer), &size);
    const auto found = rates.find(ntohl(peer.sin_addr.s_addr));
    const uint64_t rate = listens != 0 ? lowest : found != rates.end() ? found->second : kUnlimited;
    ::setsockopt(socket.descriptor(), SOL_SOCKET, SO_MAX_PACING_RATE, &rate, sizeof rate);
  };
  std::error_code error;
  std::filesystem::directory_iterator each(fmt::format("/proc/{}/fd", etcd), error);
  for (; !error && each != std::filesystem::directory_iterator(); each.increment(error))
    pace(each->path());
  if (error) throw Error(Error::kFailed, "{}: {}", kDoing, error.message());
}

}  // namespace

void CatchUpLimiter::set_limits(proto::LimitCatchUp limits) {
  limits_ = std::move(limits);
  limits_until_ = now() + kLimitsLast;
}

Task<> CatchUpLimiter::run() {
  for (const auto& [name, address] : settings_.members)
    spawn("following a member of the store", follow(name, address));
  // A connection that was being accepted just as the limit was lifted shows only in a later look.
  Time look_until{};
  for (Time next_warning{};; co_await sleep(kPaceEvery)) {
    const Rates rates = choose_rates();
    if (!rates.empty()) look_until = now() + kSlowedAfterwards;
    if (now() >= look_until || member_.pid() == 0) continue;
    try {
      pace_sockets(member_.pid(), rates);
    } catch (const Error& error) {
      if (now() < next_warning) continue;
      next_warning = now() + 1min;
      spdlog::warn("a member of the store may catch up faster than its rack's cap: {}",
                   error.what());
    }
  }
}

// Only a member that has applied the whole log, with a disk that works, serves a linearizable read.
Task<> CatchUpLimiter::follow(std::string name, std::string address) {
  Gateway member(credentials_, name, address);
  Peer& peer = peers_[name];
  const auto prove = [&]() -> Task<> {
    peer.ip = (co_await net::resolve(address, name, kProofLasts)).address().to_v4().to_uint();
    const Time asked = now();
    co_await member.call("/v3/kv/range", R"({"key":"AA=="})", asked + 2 * kProofLasts);
    peer.current_until = asked + kProofLasts;
  };
  for (;; co_await sleep(kProveEvery)) {
    if (has_limits()) co_await try_await(prove());
  }
}

CatchUpLimiter::Rates CatchUpLimiter::choose_rates() {
  if (!has_limits()) return {};
  Rates rates;
  std::vector<uint32_t> needed;
  for (auto& [name, peer] : peers_) {
    const auto limit = limits_.bytes_per_second().find(name);
    if (limit != limits_.bytes_per_second().end() && now() < peer.slowed_until) {
      if (peer.ip != 0) rates[peer.ip] = limit->second;
    } else if (now() < peer.current_until) {
      needed.push_back(peer.ip);
    }
  }
  // In a stall of the whole store nobody is behind.
  const size_t current = std::ranges::count_if(
      std::views::values(peers_), [](const Peer& peer) { return now() < peer.current_until; });
  const size_t majority = settings_.members.size() / 2 + 1;
  for (auto& [name, peer] : peers_) {
    if (current >= majority && now() >= peer.current_until)
      peer.slowed_until = now() + kSlowedAfterwards;
  }
  if (needed.size() < majority) return {};
  for (const uint32_t ip : needed) rates.erase(ip);  // members may share an address
  return rates;
}

}  // namespace gangway::etcd
