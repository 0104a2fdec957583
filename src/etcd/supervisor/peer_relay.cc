#include "etcd/supervisor/peer_relay.h"

#include <spdlog/spdlog.h>

#include <boost/asio/write.hpp>

#include "etcd/room_limit.h"
#include "etcd/supervisor/member.h"
#include "net/network.h"
#include "net/resolve.h"

namespace gangway::etcd {
namespace {

using asio::ip::tcp;

constexpr Duration kLookEvery = 500ms;
constexpr Duration kResolveEvery = 30s;
constexpr size_t kMostConnections = 64;  // of one address; a member has about ten
constexpr size_t kPiece = 16 * kKiB;
// A part of the room is kept for Raft's heartbeats and votes, which have a connection of their own
// and are this small. Otherwise a burst of writes would cause an election.
constexpr size_t kSmallPiece = 256;
constexpr uint64_t kRoomForSmallPieces = 32 * kKiB;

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
  spawn("following the room for catching up", follow_room());
  for (const auto& [member, unused] : settings_.members)
    spawn("following a member's address", follow_address(member));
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
    co_await try_await(copy(from, to, peer, /*is_for_peer=*/&to == &outer));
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

Task<> PeerRelay::copy(Socket& from, Socket& to, Peer& peer, bool is_for_peer) {
  for (std::string piece(kPiece, 0);;) {
    const size_t size = co_await from.async_read_some(asio::buffer(piece), asio::use_awaitable);
    if (size_for_room_ && (size > kSmallPiece || !peer.small.try_take(size, kRoomForSmallPieces))) {
      const uint64_t room = room_of_relay(*size_for_room_) - kRoomForSmallPieces;
      if (is_for_peer && peer.copies.is_too_many(size, room)) co_return;
      co_await peer.limiter.take(size, room);
    }
    co_await asio::async_write(to, asio::buffer(piece, size), asio::use_awaitable);
  }
}

Task<> PeerRelay::follow_address(std::string member) {
  const std::string address = address_of(settings_.members.at(member), Port::kPeers);
  for (tcp::endpoint found;; co_await sleep(kResolveEvery)) {
    if (!co_await try_await(net::resolve(address, member, kResolveEvery), found))
      addresses_[member] = found.address();
  }
}

void PeerRelay::note_logs(const std::vector<Client::MemberHealth>& members) {
  for (const Client::MemberHealth& member : members) {
    const auto address = addresses_.find(member.name);
    if (address != addresses_.end() && peers_.contains(address->second))
      peers_[address->second].copies.note_index(member.index);
  }
}

Task<> PeerRelay::follow_room() {
  for (std::optional<bool> was_limited;; co_await sleep(kLookEvery)) {
    note_logs(co_await etcd_.health());  // which also notes the size of the database
    size_for_room_ = co_await size_for_relay(etcd_);
    if (const bool is_limited = size_for_room_.has_value();
        std::exchange(was_limited, is_limited) != is_limited) {
      spdlog::info("traffic between members is {}",
                   is_limited ? "limited, since a control host may stand in a rack"
                              : "not limited, since no control host stands in a rack");
    }
    for (auto each = peers_.begin(); each != peers_.end();) {
      Peer& peer = each->second;
      const bool is_unused =
          peer.connections == 0 && peer.limiter.is_idle() && peer.small.is_idle();
      each = is_unused ? peers_.erase(each) : std::next(each);
    }
  }
}

}  // namespace gangway::etcd
