#pragma once

#include "control/fleet/cluster_view.h"
#include "control/state/numbering.h"
#include "nova/cloud.h"

namespace gangway::control {

// What Nova's services, Placement and server groups allow one plan. Loop only, but for why_full().
class NovaLimits {
 public:
  static Task<> fetch(const ClusterView& cluster, std::vector<std::string> guests);  // beforehand
  NovaLimits(const ClusterView& cluster, const proto::DrainRecord& drain)
      : cluster_(cluster), drain_(drain) {}

  struct Refusal {
    std::string reason;  // empty if there is none
    bool may_pass = false;
  };
  Refusal refusal_of(const proto::GuestRecord& guest, const std::vector<std::string>& hosts);
  // Adds them for the problem's last mover, which is that guest. The problem has all its hosts.
  void add_to(placement::Problem& problem, const Numbering& hosts, const proto::GuestRecord& guest);

  // Why a mover that has found no place does not fit any of these hosts, which have all else that
  // it needs. Empty if Nova is not the cause.
  Refusal why_full(const placement::Problem& problem, const placement::Placement& placement,
                   int mover, const std::vector<int>& hosts) const;

 private:
  const Refusal& refusal_by(const std::string& host);
  const std::string& zone_of(const std::string& host) const;
  bool must_stay_in(const std::string& zone);
  std::string why_unfit(const nova::Server& server, const std::string& zone,
                        const std::string& host);
  void suspect_hosts_alike(placement::Problem& problem, const Numbering& hosts) const;
  bool has_namesake(const std::string& host);
  bool is_prepared_for(const proto::GuestRecord& guest) const;
  int add_resource(placement::Problem& problem, const Numbering& hosts, const std::string& name);
  void add_group(placement::Problem& problem, const Numbering& hosts, const std::string& uuid);
  void add_soft_group(placement::Problem& problem, const Numbering& hosts, size_t number,
                      const std::string& uuid);
  Names hosts_of(const std::string& uuid) const;

  const ClusterView& cluster_;
  const proto::DrainRecord& drain_;
  std::optional<Names> usable_zones_;
  std::map<std::string, Refusal> refusals_;  // by host
  std::map<int, Refusal> closed_;            // the same, by its number in the problem
  bool may_count_twice_ = false;             // a migration that Placement has, or that is ending
  std::optional<Names> with_namesakes_;
  std::map<int, std::map<std::string, std::vector<int>>> unfit_;  // hosts, by mover and reason
  std::map<std::string, bool> is_trait_of_hosts_;
  Numbering soft_groups_;
  Numbering stocks_;
  std::vector<std::string> lacks_;  // by stock: what a host has when that is used up
};

}  // namespace gangway::control
