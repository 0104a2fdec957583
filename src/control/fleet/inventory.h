#pragma once

#include "control/fleet/domain_index.h"
#include "control/fleet/fencing.h"
#include "control/fleet/survey.h"

namespace gangway::control {

// The coordinator's copy of the hosts' inventories. It fetches one whenever its digest changes, and
// lists the active domains in Records. Each term starts with none. Loop only.
//
// It is a hint for lists, room and plans, and tools/check-layers keeps it from code that acts. A
// silent host's last list stays until that host reboots, or is confirmed off. See
// journal/inventory.md.
class Inventory {
 public:
  Inventory(Records& records, LeaderTerm& term, RackLinks& racks, const Fencing& fencing)
      : records_(records), term_(term), racks_(racks), fencing_(fencing) {}

  void step(const Changes& changes);
  // Must see each change of a domain's MoveRecord at once, since the guest's record goes with it.
  void note_verdict(const proto::MoveRecord* before, const proto::MoveRecord& move);

  // At the end of a term. Freeing a fleet's lists in one go would stop the loop for seconds.
  Task<> clear();

  // Fetches the host's list now, if it is live. It waits a few seconds at most.
  Task<> look_at(std::string host);
  Task<HostAnswer> ask(std::string host);  // likewise, for ask_host()

  // Whether the hosts that answer promptly have been asked in this term. It stays true.
  bool is_loaded() const { return is_loaded_; }
  Task<> await_loaded();
  // Has the hosts of these racks asked before the others. Returns whether they all have been.
  bool load_first(const Names& racks);
  // Whether the host has given a list in this term and boot, or needs none.
  bool knows(const std::string& host) const;
  // The hosts that may run a domain which is not listed, or whose domains may have changed unseen.
  Names silent_hosts() const;

  const Listing& listing(const std::string& host) const { return value_at(hosts_, host).listing; }
  // Why its last answer was of no use, or empty.
  const std::string& error(const std::string& host) const { return value_at(hosts_, host).error; }
  // Whether its list is from before the last change of a verdict on this domain.
  bool is_outdated_about(const std::string& host, const std::string& uuid) const {
    return value_at(hosts_, host).judged_at.contains(uuid);
  }
  // The hosts that list the domain in any state, less those that are silent and outdated about it.
  Names hosts_with(const std::string& uuid) const;
  // Those, less the hosts that have it only for a move or a migration which has not ended there.
  Names owners_of(const std::string& uuid) const;
  const Names& hosts_with_fences() const { return with_fences_; }
  std::map<std::string, Names> doubled() const { return index_.doubled(); }

 private:
  static constexpr Duration kLoadTimeout = 5s;

  struct Host {
    Listing listing;
    std::string error;
    std::string boot_id;                    // in which the list was asked for
    Time asked = Time::min();               // for the latest answer
    std::map<std::string, Time> judged_at;  // by UUID: a list from before is wrong about it
    Time not_before;                        // of the next fetch; Time::max() during one
  };

  bool is_current(const std::string& host) const;
  bool may_run(const std::string& host, const std::string& uuid) const;
  bool is_outdated(const std::string& host) const;
  void set_listing(const std::string& name, Listing listing);
  void follow_host(const std::string& name);
  bool start_fetch(const std::string& name);  // false if its rack has enough under way
  Task<> fetch_in_turn(std::string name, std::string rack);
  Task<proto::LibvirtAnswer> fetch(std::string name, Duration timeout);
  void absorb(const proto::LibvirtAnswer& answer, Time asked);

  Records& records_;
  LeaderTerm& term_;
  RackLinks& racks_;
  const Fencing& fencing_;
  DomainIndex index_{records_, std::bind_front(&Inventory::may_run, this)};
  absl::node_hash_map<std::string, Host> hosts_;
  std::map<std::string, Time> due_;                    // by host: when to compare its digests again
  std::map<std::string, int> fetching_;                // by rack
  absl::node_hash_map<std::string, Names> listed_by_;  // by UUID
  Names with_fences_;
  Names wanted_first_;  // since the last step
  const Time began_ = now();
  Time load_deadline_ = began_ + kLoadTimeout;  // later if the fleet is too large for that
  bool is_loaded_ = false;
};

}  // namespace gangway::control
