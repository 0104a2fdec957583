#pragma once

#include "etcd/supervisor/admissions.h"
#include "etcd/supervisor/member.h"
#include "etcd/supervisor/membership.h"
#include "etcd/supervisor/restart_turn.h"

namespace gangway::etcd {

// Makes this host's etcd follow the TLS files. etcd reads its own certificate and the revocation
// list at each handshake, reads whom it trusts only as it starts, and never checks an open
// connection again. journal/store-trust.md has the options.
//
//   when                                     etcd
//   the list gains any entry                 loses all its connections (connections.h)
//   a certificate of a member expires        the same
//   a connection is old                      loses it, since its certificate's date is unknown
//   a member is to be shut out               restarts at once (admissions.h)
//   a member is let in again                 restarts in turn (restart_turn.h)
//   the issuer is renewed with its key       restarts in turn, once the store can spare its vote
//   the issuer has a new key                 restarts once a majority has certificates from it
//
// It lives as long as the loop runs. Loop only.
class TrustKeeper {
 public:
  // What it needs of its supervisor, which starts a stopped etcd again.
  struct Supervisor {
    std::function<bool()> is_up_to_date;
    std::function<void()> stop_etcd;
  };

  TrustKeeper(const SupervisorSettings& settings, net::Network& network, Member& member,
              Membership& membership, Supervisor supervisor);

  void start();
  Task<> prepare_start();  // to be called before etcd starts. It may stop one that runs
  void note_voters(std::set<std::string> names) { admissions_.note_voters(std::move(names)); }

 private:
  Task<> follow_files();
  Task<> end_refused_connections();
  Task<> end_old_connections();
  Task<> follow_admissions();
  Task<> follow_issuer();
  Task<bool> take_turn(RestartTurn::Needs needs);
  Task<> give_lead_away();
  Task<> forget_removed_members();
  void admit(const Admissions::Verdict& verdict);
  void restart();

  const SupervisorSettings& settings_;
  net::Network& network_;
  Member& member_;
  Membership& membership_;
  const Supervisor supervisor_;
  Admissions admissions_;
  RestartTurn turn_;

  Admissions::Verdict admitted_;
  std::set<std::string> refused_;  // serial numbers that have no connection to etcd
  bool owes_restart_ = false;      // since connections could not be ended
  Time up_to_date_at_;
};

}  // namespace gangway::etcd
