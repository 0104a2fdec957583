#include "ledger/client.h"

#include <spdlog/spdlog.h>

namespace gangway::ledger {
namespace {

// When to ask a second control host. Every copy of a call, and its reply, crosses the uplink.
constexpr Duration kSlowForGuest = 100ms;
constexpr Duration kSlowForLeader = 200ms;
constexpr Duration kSlowOtherwise = 1s;
// A dispute lasts until an administrator acts, and callers repeat a call that got no answer at
// once.
constexpr Duration kDelayInDispute = 1s;

std::string describe_dispute(const proto::StoreMark& found, const proto::StoreMark& seen) {
  return fmt::format(
      "WRONG STORE: store {:016x} is {}. This host starts, ends and deletes nothing until the "
      "right "
      "one is back; see docs/store.md",
      found.store(),
      seen.store() == 0               ? "disputed by other hosts"
      : found.store() == seen.store() ? "older than what this host has seen"
                                      : fmt::format("not this host's, {:016x}", seen.store()));
}

}  // namespace

// Hosts spread themselves over the control hosts by name.
Client::Client(net::Network& network, std::vector<std::string> control_addresses, Path mark_file)
    : network_(network),
      addresses_(std::move(control_addresses)),
      hedge_(addresses_.size(),
             std::hash<std::string>()(network.identity().name) % addresses_.size()),
      mark_(std::move(mark_file)) {}

template <typename Reply, typename Request>
Task<Reply> Client::call(Request request, Duration slow, Duration timeout) {
  using Answer = net::WithPayload<Reply>;
  const proto::StoreMark mark = mark_.get();
  const Buffer payload = Buffer::copy_of(as_bytes(mark.SerializeAsString()));
  const auto ask = [this, request, payload](size_t control_host, Time deadline) -> Task<Answer> {
    const net::ConnectionPtr connection = co_await network_.shared("", addresses_[control_host]);
    if (now() >= deadline) throw Error(Error::kUnknown, "connecting took too long");
    co_return co_await connection->call_with<Reply>(request, payload, deadline - now());
  };
  Answer answer = co_await hedge_.ask<Answer>(slow, timeout, ask);
  proto::StoreStamp stamp;
  if (!stamp.ParseFromArray(answer.payload.data(), static_cast<int>(answer.payload.size()))) {
    throw Error(Error::kUnknown, "a control host sent a malformed stamp");
  }
  note(stamp, mark);
  if (!stamp.disputed()) co_return std::move(answer.body);
  co_await sleep(std::min(timeout, kDelayInDispute));
  throw Error(Error::kUnknown, "{}", describe_dispute(stamp.latest(), mark));
}

void Client::note(const proto::StoreStamp& stamp, const proto::StoreMark& sent) {
  const proto::StoreMark& latest = stamp.latest();
  const proto::StoreMark& kept = mark_.get();
  // Replies overtake each other. Only a store that an administrator accepted may lower the mark.
  const bool is_unchanged = sent.SerializeAsString() == kept.SerializeAsString();
  if (stamp.disputed() && !is_unchanged) return;
  if (stamp.keep() && !stamp.disputed() && (is_unchanged || latest.revision() > kept.revision())) {
    mark_.set(latest);
  }
  const uint64_t last_store = std::exchange(store_, latest.store());
  if (std::exchange(disputed_, stamp.disputed()) == disputed_) {
    if (last_store == 0 || last_store == store_) return;
  } else if (disputed_) {
    spdlog::critical("{}", describe_dispute(latest, sent));
  } else {
    spdlog::info("this host follows the store again");
  }
  on_store_changed();
}

Task<std::optional<proto::GuestRecord>> Client::change(proto::ChangeGuest change,
                                                       Duration timeout) {
  auto reply = co_await call<proto::GuestReply>(std::move(change), kSlowForGuest, timeout);
  if (!reply.has_record()) co_return std::nullopt;
  co_return std::move(*reply.mutable_record());
}

Task<> Client::send_stats(proto::ReportMoveStats stats) {
  co_await call<proto::Done>(std::move(stats), kSlowOtherwise, kTimeout);
}

Task<> Client::register_host(proto::HostRecord host) {
  proto::RegisterHost request;
  *request.mutable_host() = host;
  for (;;) {
    const auto reply = co_await call<proto::Registration>(request, kSlowOtherwise, kTimeout);
    if (reply.host().SerializeAsString() == host.SerializeAsString()) co_return;
    request.set_revision(reply.revision());
  }
}

Task<proto::HostRecord> Client::check_in() {
  co_return (co_await call<proto::Registration>(proto::CheckIn(), kSlowOtherwise, kTimeout)).host();
}

Task<proto::HostAssignments> Client::assignments() {
  proto::ListAssignments request;
  for (const std::string& gang : stored_gangs()) request.add_gangs(gang);
  return call<proto::HostAssignments>(std::move(request), kSlowOtherwise, kTimeout);
}

Task<proto::GangAccess> Client::check_gang(std::string gang) {
  proto::CheckGang request;
  request.set_gang(std::move(gang));
  return call<proto::GangAccess>(std::move(request), kSlowForLeader, kTimeout);
}

Task<std::string> Client::vault_key(std::string gang) {
  proto::GetVaultKey request;
  request.set_gang(std::move(gang));
  co_return (co_await call<proto::VaultKey>(request, kSlowForLeader, kTimeout)).rack_key();
}

Task<proto::SavedDomain> Client::saved_domain(std::string guest) {
  proto::GetSavedDomain request;
  request.set_guest(std::move(guest));
  return call<proto::SavedDomain>(std::move(request), kSlowOtherwise, kTimeout);
}

Task<proto::Leader> Client::elect_leader(proto::ElectLeader election, Duration timeout) {
  return call<proto::Leader>(std::move(election), kSlowForLeader, timeout);
}

}  // namespace gangway::ledger
