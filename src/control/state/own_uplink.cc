#include "control/state/own_uplink.h"

#include "base/pool.h"
#include "control/state/reserves.h"
#include "etcd/supervisor/member.h"
#include "net/resolve.h"
#include "nova/http.h"

namespace gangway::control {
namespace {

constexpr Duration kMeasureEvery = 25ms;
constexpr Duration kFollowEvery = 250ms;
constexpr Duration kAskSizeEvery = 1s;
constexpr Duration kGrantLasts = 200ms;
constexpr Duration kMaxGrantWait = 1s;
constexpr double kRateWithoutLeader = Reserves::kLeastForControlHost / 2.0;

// Of one of this daemon's connections.
struct Seen {
  std::pair<uint64_t, uint64_t> bytes;
  bool is_granted = false;
};

void add_growth(proto::CallBytes& sum, std::pair<uint64_t, uint64_t>& before, uint64_t sent,
                uint64_t received) {
  sum.set_out(sum.out() + sent - std::min(sent, before.first));
  sum.set_in(sum.in() + received - std::min(received, before.second));
  before = {sent, received};
}

}  // namespace

OwnUplink::OwnUplink(net::Network& network, const Records& records, std::string api_address,
                     etcd::Members members)
    : network_(network),
      records_(records),
      api_address_(std::move(api_address)),
      members_(std::move(members)) {}

void OwnUplink::leave_uncharged(net::Connection& connection) {
  connection.state<Seen>().is_granted = true;
}

Task<> OwnUplink::run() {
  spawn("following this control host's rack", [this]() -> Task<> {
    for (;; co_await sleep(kFollowEvery)) co_await try_await(follow_rack());
  });
  spawn("following the store's size", [this]() -> Task<> {  // for Reserves
    for (;; co_await sleep(kAskSizeEvery)) co_await records_.ledger.etcd.health();
  });
  bool has_begun = false;  // the first look finds all that has ever crossed
  for (int failures = 0;; co_await sleep(rack_.empty() ? kFollowEvery : kMeasureEvery)) {
    proto::ChargeControlHost charge;
    if (rack_.empty() || store_endpoints_.empty()) {
      has_begun = false;
    } else if (const auto error = co_await try_await(measure(), *charge.mutable_bytes())) {
      if (failures++ % 2000 == 0) spdlog::error("keeping the cap of {}: {}", rack_, error->what());
    } else if (std::exchange(has_begun, true) && leader_ && leader_->backlog() == 0) {
      leader_->tell(charge);
    }
  }
}

Task<> OwnUplink::follow_rack() {
  rack_ = rack_of_control_host(records_, network_.identity().name);
  const nova::HttpClient::AwaitRoom to_enter = [this](uint64_t bytes) {
    return await_turn(bytes, /*leaves_rack=*/false);
  };
  nova::HttpClient::pace_replies(rack_.empty() ? nullptr : to_enter);
  const proto::LeaderRecord* found = records_.ledger.leaders.find(rack_);
  if (found == nullptr) {
    leader_ = nullptr;
    co_return;
  }
  const proto::LeaderRecord leader = *found;
  leader_ = co_await network_.shared(leader.host(), leader.address());
  const Duration allowed = network_.failure_timeout();
  api_port_ = (co_await net::resolve(api_address_, "", allowed)).port();
  for (const auto& [name, address] : members_) {
    for (const auto port : {etcd::Port::kClients, etcd::Port::kPeers, etcd::Port::kSupervisor}) {
      asio::ip::tcp::endpoint member;
      if (co_await try_await(net::resolve(etcd::address_of(address, port), name, allowed), member))
        continue;
      const asio::ip::address ip = member.address();
      const auto mapped =
          ip.is_v6() ? ip.to_v6() : make_address_v6(asio::ip::v4_mapped, ip.to_v4());
      store_endpoints_.emplace(mapped.to_bytes(), member.port());
    }
  }
}

// What has crossed the uplink since the last call. Another control host counts as outside the rack.
Task<proto::CallBytes> OwnUplink::measure() {
  proto::CallBytes sum;
  auto before = sockets_;
  const auto sockets = co_await blocking().run(net::list_socket_traffic, Priority::kUrgent);
  sockets_.clear();
  for (const net::SocketTraffic& socket : sockets) {
    const bool is_gangways = socket.local_port == api_port_ ||
                             store_endpoints_.contains({socket.local_ip, socket.local_port}) ||
                             store_endpoints_.contains({socket.peer_ip, socket.peer_port});
    if (is_gangways && socket.peer_ip != socket.local_ip)
      add_growth(sum, sockets_[socket.id] = before[socket.id], socket.sent, socket.received);
  }
  const uint64_t granted = std::min(granted_, sum.out());
  sum.set_out(sum.out() - granted);
  granted_ = now() < granted_until_ ? granted_ - granted : 0;

  for (const net::ConnectionPtr& connection : network_.peers().open_connections()) {
    Seen& seen = connection->state<Seen>();
    if (seen.is_granted || connection->peer().rack == rack_) continue;
    const net::TcpInfo kernel = connection->tcp_info();
    add_growth(sum, seen.bytes, kernel.wire_bytes, kernel.wire_bytes_received);
  }
  const auto openstack = nova::HttpClient::take_traffic();  // each call has a connection of its own
  sum.set_out(sum.out() + openstack.sent);
  sum.set_in(sum.in() + openstack.received);
  co_return sum;
}

Task<> OwnUplink::await_turn(uint64_t bytes, bool leaves_rack) {
  if (rack_.empty()) co_return;
  proto::AnnounceCall announcement;
  announcement.set_bytes(bytes);
  announcement.set_leaves_rack(leaves_rack);
  const net::ConnectionPtr leader = now() >= ask_again_at_ ? leader_ : nullptr;
  if (leader && !co_await try_await(leader->call<proto::Done>(announcement, kMaxGrantWait))) {
    if (!leaves_rack) co_return;
    granted_ += bytes;
    granted_until_ = now() + kGrantLasts;
    co_return;
  }
  if (leader) ask_again_at_ = now() + 3 * kMaxGrantWait;  // the status is most needed in a stall
  const Time turn = std::max(reserve_free_at_, now());
  reserve_free_at_ = turn + from_seconds(bytes / kRateWithoutLeader);
  co_await sleep(turn - now());
}

}  // namespace gangway::control
