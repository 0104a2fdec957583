#pragma once

#include "rack/member.h"

namespace gangway::replication {

// Finds a mirror for a log: the next host of the rack by name that answers, and is neither cordoned
// nor slow. A slow host is taken only if no other answers.
//
// A mirror can read all of the log, so the rack's leader must not be able to choose it. The hosts
// and cordons come from the ledger, and a host is skipped only if this host has itself seen it
// fail, or has heard from that very host that it is slow. Loop only.
class MirrorPicker {
 public:
  using IsTaken = std::function<bool(const std::string& host)>;

  MirrorPicker(rack::Member& member, std::string gang) : member_(member), gang_(std::move(gang)) {}

  // Null if the hosts that it tried did not answer, or there is none to try just now.
  Task<net::ConnectionPtr> connect(IsTaken is_taken);
  void back_off(const std::string& host);  // it is passed over for a while
  bool is_cordoned(const std::string& host) const;
  // Returns once this mirror is slow, and a host that is not could take its place. Throws if the
  // connection closes.
  Task<> await_reason_to_leave(net::ConnectionPtr mirror, IsTaken is_taken);

 private:
  using Host = proto::GangAccess::Host;

  std::vector<Host> in_order(const IsTaken& is_taken) const;
  bool is_slow(const std::string& host) const;

  rack::Member& member_;
  const std::string gang_;
  std::map<std::string, Time> backoff_until_;
  std::set<std::string> said_slow_;
};

}  // namespace gangway::replication
