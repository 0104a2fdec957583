#include "etcd/supervisor/peer_relay.h"

#include <boost/asio/write.hpp>

#include "etcd/room_limit.h"
#include "etcd/supervisor/member.h"
#include "net/network.h"
#include "net/resolve.h"

namespace gangway::etcd {
namespace {

using asio::ip::tcp;

constexpr Duration kLookEvery = 250ms;
// Longer than the time between two looks, one of which waits a second for a silent member.
constexpr Duration kProofLasts = 1500ms;
constexpr Duration kReadLimitEvery = 1s;  // while a member is behind
constexpr size_t kMostConnections = 64;   // of one address; a member has about ten
constexpr size_t kPiece = 16 * kKiB;

}  // namespace

PeerRelay::PeerRelay(const SupervisorSettings& settings, net::Credentials& credentials)
    : settings_(settings), etcd_port_(loop(), tcp::v4()), etcd_(credentials, settings.members) {
  etcd_port_.set_option(Socket::reuse_address(true));  // so that etcd can bind it too
  etcd_port_.bind({asio::ip::address_v4::loopback(), 0});
}

void PeerRelay::start() {
  const std::string address = address_of(settings_.members.at(settings_.name), Port::kPeers);
  try {
    acceptor_ = tcp::acceptor(loop(), net::parse_address(address));
    // The sockets that it accepts inherit these.
    acceptor_.set_option(Socket::receive_buffer_size(WindowLimiter::kSocketBuffer));
    acceptor_.set_option(Socket::send_buffer_size(2 * WindowLimiter::kSocketBuffer));
    acceptor_.set_option(tcp::no_delay(true));
  } catch (const boost::system::system_error& error) {
    throw Error(Error::kFailed, "listening on {}: {}", address, error.code().message());
  }
  spawn("following the store's members", follow_members());
  spawn("following the room for catching up", follow_room());
  spawn("accepting the store's peers", [this]() -> Task<> {
    for (;; co_await sleep(kLookEvery)) co_await try_await(accept());
  });
}

Task<> PeerRelay::accept() {
  for (;;) {
    Socket outer = co_await acceptor_.async_accept(asio::use_awaitable);
    spawn("relaying for the store", serve(std::move(outer)));
  }
}

// etcd closes a connection that has been silent for some seconds, so this needs no timeout.
Task<> PeerRelay::serve(Socket outer) {
  boost::system::error_code gone;
  Peer& peer = peers_[outer.remote_endpoint(gone).address()];
  if (gone || peer.connections >= kMostConnections) co_return;
  Socket inner(loop());
  const auto connect = [&]() -> Task<> {
    co_await inner.async_connect(etcd_address(), asio::use_awaitable);
    inner.set_option(tcp::no_delay(true));
  };
  const auto relay = [&](Socket& from, Socket& to) -> Task<> {
    co_await try_await(copy(from, to, peer));
    std::ignore = from.close(gone);
    std::ignore = to.close(gone);
  };
  ++peer.connections;
  if (!co_await try_await(connect())) {
    TaskGroup ways;
    ways.start(relay(outer, inner));
    ways.start(relay(inner, outer));
    co_await ways.join();
  }
  --peer.connections;
}

Task<> PeerRelay::copy(Socket& from, Socket& to, Peer& peer) {
  for (std::string piece(kPiece, 0);;) {
    const size_t size = co_await from.async_read_some(asio::buffer(piece), asio::use_awaitable);
    if (now() > std::max(all_current_until_, std::min(current_until_, peer.current_until)))
      co_await peer.limiter.take(size, room_of_relay(size_for_room_));
    co_await asio::async_write(to, asio::buffer(piece, size), asio::use_awaitable);
  }
}

Task<> PeerRelay::follow_room() {
  for (;; co_await sleep(kLookEvery)) {
    size_for_room_ = 0;
    for (; now() > all_current_until_; co_await sleep(kReadLimitEvery))
      size_for_room_ = co_await size_for_room(etcd_);
  }
}

// A member is up to date if it has all that the leader had at the look before.
Task<> PeerRelay::follow_members() {
  for (std::optional<uint64_t> leaders_index;; co_await sleep(kLookEvery)) {
    const std::vector<Client::MemberHealth> members = co_await etcd_.health();
    const std::optional<uint64_t> needed = std::exchange(leaders_index, std::nullopt);
    const auto is_current = [&](const Client::MemberHealth& member) {
      return member.voting && needed && member.index >= *needed;
    };
    if (std::ranges::all_of(members, is_current)) all_current_until_ = now() + kProofLasts;
    for (const Client::MemberHealth& member : members) {
      if (member.leader) leaders_index = std::max(leaders_index.value_or(0), member.index);
      if (!is_current(member)) continue;
      tcp::endpoint at;
      if (member.name == settings_.name) {
        current_until_ = now() + kProofLasts;
      } else if (!co_await try_await(net::resolve(member.address, member.name, kLookEvery), at)) {
        peers_[at.address()].current_until = now() + kProofLasts;
      }
    }
    for (auto each = peers_.begin(); each != peers_.end();) {
      Peer& peer = each->second;
      const bool is_unused =
          peer.connections == 0 && peer.limiter.is_idle() && now() > peer.current_until;
      each = is_unused ? peers_.erase(each) : std::next(each);
    }
  }
}

}  // namespace gangway::etcd
