#include "net/resolve.h"

#include <boost/asio/post.hpp>
#include <map>
#include <thread>

#include "net/address.h"
#include "net/network.h"

namespace gangway::net {
namespace {

constexpr int kMaxLookupsEach = 8;  // the control hosts count as one peer
constexpr size_t kMaxLookups = 256;

struct Lookup {
  std::string peer;
  bool has_ended = false;
  std::optional<asio::ip::tcp::endpoint> found;
  CondVar ended;
};

auto& lookups = *new std::map<std::string, std::shared_ptr<Lookup>>;  // under way, by address

std::shared_ptr<Lookup> look_up(const std::string& address, const std::string& peer) {
  if (lookups.contains(address)) return lookups[address];
  const auto is_for_peer = [&](const auto& entry) { return entry.second->peer == peer; };
  if (lookups.size() >= kMaxLookups ||
      std::ranges::count_if(lookups, is_for_peer) >= kMaxLookupsEach) {
    throw Error(Error::kUnknown, "too many names are being looked up");
  }
  std::thread([address] {
    std::optional<asio::ip::tcp::endpoint> found;
    try {
      found = parse_address(address);
    } catch (const Error&) {
      found.reset();
    }
    asio::post(loop(), [address, found] {
      const std::shared_ptr<Lookup> lookup = lookups.extract(address).mapped();
      lookup->found = found;
      lookup->has_ended = true;
      lookup->ended.notify();
    });
  }).detach();
  return lookups[address] = std::make_shared<Lookup>(peer);
}

}  // namespace

Task<asio::ip::tcp::endpoint> resolve(std::string address, std::string peer, Duration allowed) {
  if (const auto parts = split_address(address); !parts || ip_in(parts->host))
    co_return parse_address(address);
  const std::shared_ptr<Lookup> lookup = look_up(address, peer);
  if (!co_await lookup->ended.until([&] { return lookup->has_ended; }, now() + allowed))
    throw Error(Error::kUnknown, "looking up {:.80}: no answer", address);
  if (!lookup->found)
    throw Error(Error::kUnknown, "looking up {:.80}: no such host is known", address);
  co_return *lookup->found;
}

}  // namespace gangway::net
