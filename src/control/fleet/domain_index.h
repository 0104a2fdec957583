#pragma once

#include "control/fleet/listing.h"

namespace gangway::control {

// Turns the active domains of all hosts into guests of Records: one for each UUID, under a name
// that no other guest has. A change costs the same however large the fleet is. Loop only.
//
// A domain has the name that its host gave it, unless another guest has a claim to that name. Then
// it has its ledger::unique_name(). It is not renamed while its host is being drained, so that no
// other host can disturb a drain by listing a namesake.
class DomainIndex {
 public:
  // Says whether a host's list can be taken to be up to date.
  using MayRun = std::function<bool(const std::string& host, const std::string& uuid)>;
  DomainIndex(Records& records, MayRun may_run) : records_(records), may_run_(std::move(may_run)) {}

  const ListedGuests& of(const std::string& host) const { return value_at(by_host_, host); }
  bool has(const std::string& uuid) const { return domains_.contains(uuid); }
  void set(const std::string& host, const std::string& uuid, Records::Listed guest);  // or null
  void replace(const std::string& host, const ListedGuests& guests);

  // Follows the records of these guests, and the hosts of the domains that more than one lists.
  void step(const Names& guests);

  // By guest: the current hosts that have all said for some seconds that they run it.
  std::map<std::string, Names> doubled() const;

 private:
  struct Domain {
    Names hosts;
    Records::Listed chosen;  // one of those hosts' descriptions
    std::string name;        // in Records; empty if it is not there
  };

  void choose(const std::string& uuid);
  void name(const std::string& uuid);
  void name_claimants(const std::string& name, const std::string& except = "");
  void make_room_for(const std::string& uuid);
  void unlist(Domain& domain);
  Names current_hosts(const std::string& uuid) const;

  Records& records_;
  const MayRun may_run_;
  absl::node_hash_map<std::string, ListedGuests> by_host_;
  absl::node_hash_map<std::string, Domain> domains_;  // by UUID
  absl::node_hash_map<std::string, Names> claims_;    // the UUIDs that may have each name
  std::map<std::string, Time> shared_since_;          // by UUID, if several hosts list it
  Names unnamed_;                                     // UUIDs for which no name was free
};

}  // namespace gangway::control
