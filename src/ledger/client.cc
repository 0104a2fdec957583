#include "ledger/client.h"

namespace gangway::ledger {
namespace {

// When to ask a second control host. Every copy of a call, and its reply, crosses the uplink.
constexpr Duration kSlowForGuest = 100ms;
constexpr Duration kSlowForLead = 200ms;
constexpr Duration kSlowOtherwise = 1s;

}  // namespace

// Hosts spread themselves over the control hosts by name.
Client::Client(net::Network& network, std::vector<std::string> control_addresses)
    : network_(network),
      addresses_(std::move(control_addresses)),
      hedge_(addresses_.size(),
             std::hash<std::string>()(network.identity().name) % addresses_.size()) {}

template <typename Reply, typename Request>
Task<Reply> Client::call(Request request, Duration slow, Duration timeout) {
  return hedge_.ask<Reply>(slow, timeout,
                           [this, request](size_t control_host, Time deadline) -> Task<Reply> {
                             const net::ConnectionPtr connection =
                                 co_await network_.shared("", addresses_[control_host]);
                             if (now() >= deadline)
                               throw Error(Error::kUnknown, "connecting took too long");
                             co_return co_await connection->call<Reply>(request, deadline - now());
                           });
}

Task<std::optional<proto::GuestRecord>> Client::change(proto::ChangeGuest change,
                                                       Duration timeout) {
  auto reply = co_await call<proto::GuestReply>(std::move(change), kSlowForGuest, timeout);
  if (!reply.has_record()) co_return std::nullopt;
  co_return std::move(*reply.mutable_record());
}

Task<> Client::account_for(proto::AccountForMove account) {
  co_await call<proto::Done>(std::move(account), kSlowOtherwise, kTimeout);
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

Task<proto::Duties> Client::duties() {
  return call<proto::Duties>(proto::ListDuties(), kSlowOtherwise, kTimeout);
}

Task<bool> Client::is_entering(std::string gang) {
  proto::CheckEntering request;
  request.set_gang(std::move(gang));
  co_return (co_await call<proto::Entering>(request, kSlowForLead, kTimeout)).is_entering();
}

Task<std::string> Client::vault_key(std::string gang) {
  proto::GetVaultKey request;
  request.set_gang(std::move(gang));
  co_return (co_await call<proto::VaultKey>(request, kSlowForLead, kTimeout)).rack_key();
}

Task<proto::Lead> Client::contest_lead(proto::ContestLead contest, Duration timeout) {
  return call<proto::Lead>(std::move(contest), kSlowForLead, timeout);
}

}  // namespace gangway::ledger
