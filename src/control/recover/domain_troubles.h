// Domains that a move has left in a state which only an administrator can end. Loop only.
#pragma once

#include "control/fleet/cluster_view.h"

namespace gangway::control {

struct Trouble {
  proto::GuestDefinition domain;
  std::string host;
  std::string drain;            // if it is known
  std::string text;             // with the command that helps
  bool is_down = false;         // it is known not to run
  bool can_settle = true;       // otherwise only its host's return, or `host forget`, ends this
  bool awaits_upgrade = false;  // of its host; it was in no move
};

// The domains that are with a host which was lost in their move.
std::vector<Trouble> find_stranded(const ClusterView& cluster);
// Why one of those keeps a drain's places from being safe, or empty. One that no command can bring
// out counts only against the drain that was moving it.
std::string why_a_domain_is_left(const ClusterView& cluster, const proto::DrainRecord& drain);
void add_stranded(const ClusterView& cluster, api::Drain& drain);

// Whether the store will never give the host a verdict on this move file.
bool is_unknown_to_store(const ClusterView& cluster, const std::string& host,
                         const proto::Inventory::Fence& fence);
// The domains that a host will not start until an administrator has spoken.
std::vector<Trouble> find_fenced(const ClusterView& cluster);

std::map<std::string, Trouble> find_troubles(const ClusterView& cluster);  // of both, by guest

std::string describe_doubled(const Names& hosts);  // that run one domain

// Reminds the ends of decided moves to settle, runs recover_lost_domains(), and logs an event for
// each stranded or doubled domain.
class DomainTroubles {
 public:
  explicit DomainTroubles(ClusterView& cluster) : cluster_(cluster) {}
  void step();
  void tell_ends_of(const proto::MoveRecord& move);  // that has just been decided

 private:
  ClusterView& cluster_;
  Time next_step_;
  SoleTask recovering_;
  std::set<std::pair<std::string, std::string>> logged_;  // guests and texts
};

}  // namespace gangway::control
