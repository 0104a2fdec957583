// The checks and the transaction by which `gangway vm settle` gives a domain to a host. Loop only.
#pragma once

#include "control/cluster_view.h"
#include "control/requests/unsettled_moves.h"
#include "proto/api.pb.h"
#include "proto/domains.pb.h"

namespace gangway::control {

using Moves = std::vector<UnsettledMove>;
using Boots = std::map<std::string, std::string>;  // by host

inline constexpr Duration kKeeperTimeout = 30s;

void require_trusted_store(const ledger::Ledger& ledger);
std::vector<const proto::MoveRecord*> unsettled_on(const Records& records, const std::string& host,
                                                   const std::string& uuid);
// Whether the host is about to undefine, resume or release the domain, by an earlier verdict.
bool is_tidying_up(const Records& records, const std::string& host, const std::string& uuid);
// A source lists no move file while its daemon still runs the move. But its copy is only a spare.
Holders holders_but_spares(const std::string& uuid, const HostSurvey& survey, const Moves& moves);

// One domain, as one survey shows it. The keeper has answered.
struct Settlement {
  const proto::Inventory::Fence* file_on(const std::string& host,
                                         const proto::MoveRecord& move) const;
  bool is_paused_at_source(const UnsettledMove& move) const;
  bool holds_only_copy(const std::string& host) const;
  bool has_latest_definition() const;
  std::string last_host_after(const UnsettledMove& move) const;
  proto::DefineDomain::State state_to_require() const;
  void check_former_keepers() const;
  void check_no_rival() const;
  void check_cordons(const std::string& actor) const;
  void vouch_for_paused_copy();
  void check_no_copy_in_doubt() const;
  Task<> check_no_later_definition();
  Task<> check_storage();
  Task<> check_definition_lasts();
  Task<> check_keeper();
  Task<> write(std::string actor);

  ClusterView& cluster;
  const api::SettleVm& request;
  const HostSurvey& survey;
  const Boots& boots;  // from before the survey
  const std::string uuid;
  const Moves moves;  // at least one
  const std::string& name = request.name();
  const std::string& keeper = request.host();
  const Listing& listing = *survey.of(keeper).listing;
  const Holders holders = holders_but_spares(uuid, survey, moves);
  proto::DefineDomain order{};
  bool is_vouched_for = false;  // the keeper's paused copy
  bool is_discarded = false;    // any source's
};

}  // namespace gangway::control
