#pragma once

#include "control/fleet/cluster_view.h"

namespace gangway::control {

// What hosts have said of their logs of open drains. Those logs hold the pages that have entered a
// rack, which would have to cross the core again if their last holder were switched off.
struct OpenLogs {
  Names answered;
  // By host, the drains that might have needed it when the question was put. One that has opened
  // since does not count, because the answer was true before that.
  std::map<std::string, Names> asked_about;
  std::vector<proto::LastWork::Log> logs;
};

// Asks the racks of these drains' hosts, but only where another drain is open.
Task<OpenLogs> list_open_logs(ClusterView& cluster, std::vector<proto::DrainRecord> drains);

// Returns why another drain needs one of this drain's hosts, or an empty text if none does.
std::string why_logs_are_needed(const ClusterView& cluster, const proto::DrainRecord& drain,
                                const OpenLogs& open);

}  // namespace gangway::control
