#pragma once

#include "ledger/ledger.h"
#include "ledger/turnstile.h"
#include "net/router.h"

namespace gangway::ledger {

// Answers the calls that hosts make in proto/ledger.proto. Every control host does, coordinator or
// not. It lives as long as the loop runs. Loop only.
class Service {
 public:
  Service(Ledger& ledger, net::Router& router);

 private:
  template <typename Request, typename Reply>
  Task<Reply> answer(Task<Reply> (Service::*handler)(const Request&, const net::Identity&),
                     const Request& request, net::Call& call);

  Task<proto::GuestReply> change(const proto::ChangeGuest& request, const net::Identity& caller);
  Task<proto::Done> account(const proto::AccountForMove& request, const net::Identity& caller);
  Task<proto::Registration> enrol(const proto::RegisterHost& request, const net::Identity& caller);
  Task<proto::Registration> check_in(const proto::CheckIn& request, const net::Identity& caller);
  Task<proto::Duties> duties(const proto::ListDuties& request, const net::Identity& caller);
  Task<proto::GangAccess> gang_access(const proto::CheckGang& request, const net::Identity& caller);
  Task<proto::VaultKey> vault_key(const proto::GetVaultKey& request, const net::Identity& caller);
  Task<proto::Lead> contest(const proto::ContestLead& request, const net::Identity& caller);

  Ledger& ledger_;
  // Elections and leads wait at neither.
  Turnstile decisions_{32, 500ms};  // of moves, for which a guest may be paused
  Turnstile other_changes_{32, 500ms};
};

}  // namespace gangway::ledger
