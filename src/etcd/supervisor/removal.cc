#include "etcd/supervisor/removal.h"

#include "etcd/gateway.h"
#include "etcd/supervisor/member.h"
#include "etcd/supervisor/quorum_recovery.h"

namespace gangway::etcd {
namespace {

constexpr Duration kStepTimeout = 60s;  // for a member to load its database, and for an election
constexpr Duration kRetryDelay = 100ms;

Task<> retry(std::function<Task<>()> step) {
  for (const Time deadline = now() + kStepTimeout;; co_await sleep(kRetryDelay)) {
    const auto failure = co_await try_await(step());
    if (!failure) co_return;
    if (now() > deadline) throw Error(*failure);
  }
}

// Null if there is none. A member that died as it rejoined has a seat without a name. That cannot
// be a listed member's, if each of those has a seat at its own address.
Json seat_to_remove(const std::string& name, const Json& seats, const Members& listed) {
  Json nameless;
  size_t seated = 0;
  for (const Json& seat : seats) {
    if (seat.value("name", fmt::format("{:x}", number_in(seat, "ID"))) == name) return seat;
    const bool is_listed = std::ranges::any_of(listed, [&](const auto& member) {
      return seat.at("peerURLs").at(0) == peer_url(member.second);
    });
    seated += is_listed;
    if (!is_listed && !seat.contains("name")) nameless = seat;
  }
  if (nameless.is_null() || seated == listed.size()) return nameless;
  throw Error(Error::kConflict,
              "the store has no member {}, but a seat without a name at {}; if that is the one, "
              "remove it as {:x}",
              name, nameless.at("peerURLs").dump(), number_in(nameless, "ID"));
}

}  // namespace

Removal::Removal(SupervisorSettings settings)
    : settings_(std::move(settings)),
      credentials_(settings_.tls),
      network_(credentials_, settings_.members.at(settings_.name), settings_.failure_timeout),
      etcd_(credentials_, settings_.members) {}

Task<bool> Removal::remove(std::string name) {
  if (settings_.members.contains(name)) {
    throw Error(Error::kInvalid,
                "store.members still names {}; first take it out on every other control host, and "
                "restart their daemons in turn",
                name);
  }
  co_await check_same_members();
  const Json entry = seat_to_remove(name, co_await seats(), settings_.members);
  if (entry.is_null()) co_return false;

  proto::DisconnectMember order;
  order.set_name(name);
  order.set_address(client_address_in(entry.at("peerURLs").at(0)));
  for (const auto& member : settings_.members) co_await disconnect(member.first, order);

  // The answer may be lost, above all if that member was etcd's leader. So only the list counts.
  const std::string request = Json{{"ID", entry.at("ID")}}.dump();
  co_await retry([&]() -> Task<> {
    const auto failure = co_await try_await(etcd_.call("/v3/cluster/member/remove", request));
    const auto is_that = [&](const Json& seat) { return seat.at("ID") == entry.at("ID"); };
    if (std::ranges::any_of(co_await seats(), is_that))
      throw failure.value_or(Error(Error::kUnknown, "the store still lists {}", name));
  });
  co_return true;
}

Task<> Removal::check_same_members() {
  const PeerStates peers = co_await poll_peers(network_, settings_.members);
  for (const auto& [name, address] : settings_.members) {
    if (!peers.contains(name))
      throw Error(Error::kConflict, "the supervisor of {} does not answer; start it first", name);
    const auto& listed = peers.at(name).members();
    if (Members(listed.begin(), listed.end()) == settings_.members) continue;
    throw Error(Error::kConflict,
                "the supervisor of {} runs with other store.members; correct them there, and "
                "restart its daemons",
                name);
  }
}

// The transaction brings the member that answers up to date.
Task<Json> Removal::seats() {
  co_await etcd_.transact({}, kStepTimeout);
  co_return (co_await etcd_.call("/v3/cluster/member/list", "{}")).at("members");
}

Task<> Removal::disconnect(std::string from, proto::DisconnectMember order) {
  const net::ConnectionPtr supervisor =
      co_await network_.shared(from, address_of(settings_.members.at(from), Port::kSupervisor));
  co_await supervisor->call<proto::Done>(order);
  co_await retry([&]() -> Task<> {
    // One that does not start by itself may be waiting for this removal, in order to rejoin.
    const auto state = co_await supervisor->call<proto::SupervisorState>(proto::AskSupervisor());
    if (state.running() && !state.serving())
      throw Error(Error::kUnknown, "the member of {} does not serve; see its log", from);
  });
}

Task<> check_is_refused(net::Credentials& credentials, proto::DisconnectMember member) {
  Gateway gateway(credentials, member.name(), member.address());
  if (co_await try_await(gateway.call("/version", "", now() + Client::kTimeout))) co_return;
  throw Error(Error::kConflict,
              "it still accepts the certificate of {0}; revoke that and copy revoked.pem there, or "
              "stop the daemons of {0}",
              member.name());
}

}  // namespace gangway::etcd
