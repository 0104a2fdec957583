// Turns the records and one survey into the facts of decision.h. Loop only.
#pragma once

#include "control/settle/decision.h"
#include "control/settle/unsettled_moves.h"
#include "proto/api.pb.h"
#include "proto/domains.pb.h"

namespace gangway::control {

// What all hosts have answered, with their boots from before they were asked.
struct SettleSurvey {
  HostSurvey hosts;
  std::map<std::string, std::string> boots;  // by host
  etcd::Revision began_at = 0;
};
Task<SettleSurvey> survey_to_settle(ClusterView& cluster);

// One request about one domain, and all that was read for it.
struct Settlement {
  const api::SettleVm& request;
  std::string actor;
  const SettleSurvey& survey;  // the keeper has answered
  std::string uuid;
  std::vector<UnsettledMove> moves;
  PausedCopy paused = PausedCopy::kKeep;
  bool is_one_of_all = false;
  proto::SavedDomain saved{};
  std::optional<Error> why_not_saved{};
};

SettleFacts gather_facts(const ClusterView& cluster, const Settlement& settlement);

std::vector<const proto::MoveRecord*> unsettled_on(const Records& records, const std::string& host,
                                                   const std::string& uuid);
// Whether the host is about to undefine, resume or release the domain, by an earlier verdict.
bool is_tidying_up(const Records& records, const std::string& host, const std::string& uuid);

}  // namespace gangway::control
