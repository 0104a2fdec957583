#pragma once

#include "rack/uplink.h"

namespace gangway::rack {

// Makes an uplink forget its cap once its leader has lost the coordinator. That happens before the
// coordinator gives up on the rack, after which it acknowledges a lower cap without this leader.
// Loop only.
class CapLease : public std::enable_shared_from_this<CapLease> {
 public:
  CapLease(std::shared_ptr<Uplink> uplink, Duration failure_timeout)
      : uplink_(std::move(uplink)), lifetime_(net::grant_lifetime(failure_timeout)) {}

  void renew(net::ConnectionPtr coordinator);  // which has just set the cap

 private:
  Task<> expire();

  const std::shared_ptr<Uplink> uplink_;
  const Duration lifetime_;
  net::ConnectionPtr coordinator_;  // null while there is no lease
  Time renewed_;
};

}  // namespace gangway::rack
