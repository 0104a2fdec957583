#pragma once

#include "ledger/server/ledger.h"
#include "ledger/server/lifo_limiter.h"
#include "net/router.h"
#include "proto/domains.pb.h"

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
  Task<proto::Done> record_stats(const proto::ReportMoveStats& request,
                                 const net::Identity& caller);
  Task<proto::Registration> register_host(const proto::RegisterHost& request,
                                          const net::Identity& caller);
  Task<proto::Registration> check_in(const proto::CheckIn& request, const net::Identity& caller);
  Task<proto::HostAssignments> assignments(const proto::ListAssignments& request,
                                           const net::Identity& caller);
  Task<proto::GangAccess> gang_access(const proto::CheckGang& request, const net::Identity& caller);
  Task<proto::VaultKey> vault_key(const proto::GetVaultKey& request, const net::Identity& caller);
  Task<proto::SavedDomain> saved_domain(const proto::GetSavedDomain& request,
                                        const net::Identity& caller);
  Task<proto::Leftover> check_leftover(const proto::CheckLeftover& request,
                                       const net::Identity& caller);
  Task<proto::Leader> elect_leader(const proto::ElectLeader& request, const net::Identity& caller);

  Ledger& ledger_;
  // Elections and leaders wait at neither.
  LifoLimiter decisions_{32, 500ms};  // of moves, for which a guest may be paused
  LifoLimiter other_changes_{32, 500ms};
};

}  // namespace gangway::ledger
