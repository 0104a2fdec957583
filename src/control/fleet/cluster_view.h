#pragma once

#include "control/fleet/inventory.h"
#include "control/fleet/libvirt_hosts.h"
#include "control/fleet/rack_links.h"
#include "control/fleet/rosters.h"
#include "control/fleet/store_quorum.h"
#include "control/scheduler/meters.h"
#include "control/state/settings.h"

namespace gangway::control {

class Nova;

// The state that all parts of the coordinator share in one term: the ledger, the racks' reports,
// and the room that is reserved for guests whose records do not show it yet. Loop only.
class ClusterView {
 public:
  ClusterView(const Settings& settings, Records& records, ledger::Election& election,
              ledger::Term number, net::Network& network)
      : settings(settings),
        records(records),
        ledger(records.ledger),
        network(network),
        term(records, election, number),
        racks(records, term, network) {}

  const Settings& settings;
  Records& records;
  ledger::Ledger& ledger;
  net::Network& network;
  StrainMeter strain;
  LeaderTerm term;
  RackLinks racks;
  StoreQuorum quorum{settings.store_members, records, network};
  LibvirtHosts libvirt{records, racks};
  Fencing fencing{records, term, racks, network};
  Inventory inventory{records, term, racks, fencing};
  Rosters rosters{*this};
  std::shared_ptr<Nova> nova;  // null without Settings::nova

  // Whether all racks and hosts that will answer promptly have told this term what they have.
  bool is_polled() const { return racks.all_polled() && inventory.is_loaded(); }
  Task<bool> await_polled() {
    return term.until([this] { return is_polled(); }, 2 * RackLinks::kTimeout);
  }

  // By drain: the racks between which it has replicas copied. Its cap holds there too.
  std::map<std::string, Names> replica_racks;

  // For all drains together: see Reserves::moves_a_second().
  double moves_a_second = 1;
  Time next_order{};
  mutable Time next_plan{};    // of any drain or dry run
  double cost_of_domains = 1;  // as in HostLoad::Move, by the drains of this term

  // Where the drains are sending shut-off domains, by UUID. Those hosts may not have them yet.
  struct Placed {
    std::string host, group;
    uint64_t memory_bytes = 0;
  };
  std::map<std::string, Placed> given_definitions;

  // By host: the domains that it was last allowed to autostart. Its list may not have them yet.
  struct Allowed {
    Names uuids;
    Time at;
    bool is_at_boot = false;  // then it runs no others, unless their disks have locks
  };
  std::map<std::string, Allowed> allowed_autostarts;

  Semaphore one_trial;  // hosts have one firmware file for all test domains

  // Holds room on a host for as long as it lives, which must not be longer than the ClusterView.
  using Reservation = std::shared_ptr<void>;
  enum class Purpose { kMove, kStart };
  Reservation reserve(const std::string& host, const proto::GuestDefinition& guest,
                      Purpose purpose);

  // Reserves `bytes` on each vault that a move to this host writes to. Null if one lacks the room.
  Reservation reserve_disks(const std::string& host, uint32_t copies, double bytes);
  bool has_disks_for(const std::string& host, uint32_t copies, double bytes) const;  // likewise
  double free_disk(const std::string& host) const;  // that a drain may still reserve
  // The hosts that are expected to mirror this host's vault.
  std::vector<std::string> mirrors_of(const std::string& host, uint32_t copies) const;

  uint64_t free_memory(const std::string& host) const;
  PagePools free_pools(const std::string& host) const;
  bool fits(const proto::GuestDefinition& guest, const std::string& host) const;
  bool has_disk_for(const proto::GuestDefinition& guest,
                    const std::string& host) const;  // an image
  bool has_failed_disk(const std::string& host) const;
  bool takes_guests(const std::string& host) const;  // live, and not cordoned
  // Why a guest's host cannot start a move of it now, or empty.
  std::string why_held_on_host(const std::string& guest, const std::string& host) const;
  // Whether the host still has the move file of an earlier move of this guest, or may have.
  bool has_yet_to_settle(const std::string& guest, const std::string& host) const;
  // The groups that want separate hosts and have a guest on this one, or on its way there.
  Names exclusive_groups(const std::string& host) const;
  bool is_exclusive(const std::string& group) const;
  bool wants_separate_racks(const std::string& group) const;
  // The racks that this rule keeps the guest out of: others of its group are there, or on their
  // way.
  Names racks_closed_to(const proto::GuestDefinition& guest) const;
  bool may_move_more(const std::string& group) const;
  // The key of an unreadable record without which the group's rules cannot be kept, or empty.
  std::string what_hides_group(const std::string& group) const;
  // The limit of the guest's group, if it has one, and otherwise the drain's.
  Duration max_pause(const proto::GuestDefinition& guest, const proto::Gang& gang) const;
  std::optional<double> max_slowdown(const proto::GuestDefinition& guest,
                                     const proto::Gang& gang) const;
  // A guest of a higher rank leaves first. The drain's `first` come before every group's priority.
  int64_t rank(const proto::GuestDefinition& guest, const proto::DrainRecord& drain) const;
  int32_t priority(const proto::GuestDefinition& guest) const;  // its group's

  bool may_receive_guest(const std::string& host) const { return reserved_.contains(host); }
  // Until its restart is in the ledger, a guest takes room and its group's place on two hosts.
  std::multiset<std::string> hosts_reserved_for(const std::string& guest) const {
    return value_at(reserved_hosts_, guest);
  }
  bool is_starting_guests() const { return starts_reserved_ > 0; }

 private:
  absl::flat_hash_map<std::string, Records::Load> reserved_;
  absl::flat_hash_map<std::string, uint32_t> ordered_in_group_;
  absl::flat_hash_map<std::string, std::multiset<std::string>> reserved_hosts_;  // by guest
  int starts_reserved_ = 0;
  struct Disk {
    double free_bytes = 0;
    int reservations = 0;
    Time released = Time::min();
  };
  absl::flat_hash_map<std::string, Disk> disks_;
};

// Of the hosts that `suits` accepts, the one with the most free memory. Empty if there is none.
std::string roomiest(const ClusterView& cluster, const auto& hosts, const auto& suits) {
  const std::string* best = nullptr;
  uint64_t most = 0;
  for (const std::string& host : hosts) {
    const uint64_t free = cluster.free_memory(host);
    if ((best != nullptr && free <= most) || !suits(host)) continue;
    best = &host;
    most = free;
  }
  return best != nullptr ? *best : "";
}

}  // namespace gangway::control
