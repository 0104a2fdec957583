#pragma once

#include <map>
#include <set>

#include "ledger/rules/guests.h"
#include "net/network.h"

namespace gangway {

// Answers hosts' calls to the ledger by the real rules, but keeps the records in memory. It lives
// as long as the loop runs.
class MemoryLedger {
 public:
  explicit MemoryLedger(net::Router& router);
  void write(const std::string& guest, const ledger::Effect& effect);

  static std::string rack_key(const std::string& gang, const std::string& rack);

  std::map<std::string, proto::GuestRecord> guests;
  std::map<uint64_t, proto::MoveRecord> moves;
  std::map<uint64_t, proto::Image> images_at_end;  // by move: its guest's, as it ended
  std::map<std::string, proto::HostRecord> hosts;
  std::map<std::string, proto::Leader> leaders;     // by rack
  std::map<std::string, int64_t> takeover_notices;  // likewise; 0 if none stands
  std::map<std::string, proto::HoldsRecord> holds;  // likewise
  std::optional<proto::Leader> cached_leader;       // what a LOOK gets, as from a cache that lags
  bool stores_holds = true;
  std::set<std::string> open_gangs;
  std::set<std::string> cordoned;                    // hosts
  std::map<std::string, proto::Gang> gangs;          // the terms of those
  std::map<std::string, proto::StagedGuest> staged;  // by guest, in any open gang
  std::set<std::string> denied_keys;                 // to these hosts
  std::set<std::string> unheard;                     // hosts whose calls about guests fail

  // Called before each change is applied. If it throws, so does the call.
  std::function<void(const proto::ChangeGuest&)> before_change;
  std::function<void(proto::HostAssignments&)> alter_assignments;

 private:
  proto::GuestReply change(const proto::ChangeGuest& request, const net::Identity& caller);
  proto::Done record_stats(const proto::ReportMoveStats& request, const net::Identity& caller);
  proto::Registration register_host(const proto::RegisterHost& request,
                                    const net::Identity& caller);
  proto::Registration check_in(const proto::CheckIn& request, const net::Identity& caller);
  proto::HostAssignments assignments(const proto::ListAssignments& request,
                                     const net::Identity& caller);
  proto::GangAccess gang_access(const proto::CheckGang& request, const net::Identity& caller);
  proto::StagingAccess staging_access(const proto::CheckStaging& request,
                                      const net::Identity& caller);
  proto::VaultKey vault_key(const proto::GetVaultKey& request, const net::Identity& caller);
  proto::Leader elect_leader(const proto::ElectLeader& request, const net::Identity& caller);

  int64_t last_takeover_notice_ = 0;
};

}  // namespace gangway
