#pragma once

#include "rack/member.h"

namespace gangway::vault {

// Finds a mirror for a log: the next host of the rack by name that answers and is not cordoned.
//
// A mirror can read all of the log, so the rack's leader must not be able to choose it. The hosts
// and cordons come from the ledger, and a host is skipped only if this host has itself seen it
// fail. Loop only.
class MirrorPicker {
 public:
  using IsTaken = std::function<bool(const std::string& host)>;

  MirrorPicker(rack::Member& member, std::string gang) : member_(member), gang_(std::move(gang)) {}

  // Null if the hosts that it tried did not answer, or there is none to try just now.
  Task<net::ConnectionPtr> connect(IsTaken is_taken);
  void back_off(const std::string& host);  // it is passed over for a while
  bool is_cordoned(const std::string& host) const;

 private:
  using Host = proto::GangAccess::Host;

  std::vector<Host> candidates(const IsTaken& is_taken) const;

  rack::Member& member_;
  const std::string gang_;
  std::map<std::string, Time> backoff_until_;
};

}  // namespace gangway::vault
