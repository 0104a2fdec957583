#pragma once

#include "net/connection.h"
#include "proto/rack.pb.h"

namespace gangway::rack {

// The grants that a host has from its leader, or a leader from another, for traffic to one rack. It
// outlasts that leader, so that the next can be told what is still held. Loop only.
//
// Releases go with the next ask, or after a short while, so they cost few messages. Each says when
// its bytes were delivered, so that wait costs the uplink nothing.
class GrantAccount : public std::enable_shared_from_this<GrantAccount> {
 public:
  explicit GrantAccount(std::string to_rack) : to_rack_(std::move(to_rack)) {}

  // Turns to another connection, on which the caller must declare `holdings` at once.
  void use(net::ConnectionPtr leader, proto::Holdings& holdings);
  const net::ConnectionPtr& leader() const { return leader_; }  // it may be null, or closed
  bool is_connected() const { return leader_ && leader_->is_open(); }
  // For bytes that were granted to an earlier leader of this rack. The caller must declare them.
  void adopt(uint64_t bytes) { held_ += bytes; }

  // Throws Error if no grant came. What it returns must be released.
  Task<proto::Grant> ask(proto::AskGrant request, Duration timeout);
  // `bytes_per_second` is the cap, which says how many ungranted bytes may wait to be reported.
  void release(const proto::ReleaseGrant& report, double bytes_per_second);

 private:
  proto::ReleaseGrant take_report();
  void send_report();
  Task<> send_when_due();

  const std::string to_rack_;
  net::ConnectionPtr leader_;
  uint64_t held_ = 0;
  // What the leader has yet to hear.
  std::optional<Time> unreported_since_;
  std::map<Time, uint64_t> delivered_;  // each by that time
  proto::ReleaseGrant report_;          // all else
  bool has_timer_ = false;
};

// Calls `visit` with each part of the bytes that a report has as delivered, and a time by which
// that part was.
void for_each_delivery(const proto::ReleaseGrant& report,
                       const std::function<void(uint64_t, Time)>& visit);

}  // namespace gangway::rack
