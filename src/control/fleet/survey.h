// What hosts say of their domains when they are asked now. Whatever starts, stops, defines or
// undefines a domain, or says "safe", goes by a survey and never by the cached inventory. Loop
// only.
#pragma once

#include "control/fleet/listing.h"

namespace gangway::control {

class ClusterView;

struct HostAnswer {
  enum Kind {
    kSilent,    // also if it was not asked
    kFailed,    // its daemon has answered, but with no list
    kHasPower,  // it is silent and was confirmed off, but its address answers
    kOff,       // it was confirmed off, and its address does not answer
    kListed,
  };
  Kind kind = kSilent;
  std::string error;               // if kFailed
  std::optional<Listing> listing;  // if kListed. It is empty for a host without libvirt
};

struct HostSurvey {
  const HostAnswer& of(const std::string& host) const { return value_at(answers, host); }

  Time began = Time::max();
  std::map<std::string, HostAnswer> answers;  // by host
};

// Each waits a few seconds for a silent host.
Task<HostAnswer> ask_host(ClusterView& cluster, std::string host);
Task<HostSurvey> survey_hosts(ClusterView& cluster, Names hosts);

// Why that answer does not tell what the host runs, and what helps. Empty if it is kListed or kOff.
std::string why_unknown(const std::string& host, const HostAnswer& answer);

}  // namespace gangway::control
