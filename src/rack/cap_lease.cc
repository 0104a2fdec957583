#include "rack/cap_lease.h"

namespace gangway::rack {
namespace {

constexpr Duration kOverdue = 1500ms;  // even an idle rack is called every second
constexpr Duration kLookAgain = 250ms;

}  // namespace

void CapLease::renew(net::ConnectionPtr coordinator) {
  renewed_ = now();
  if (!std::exchange(coordinator_, std::move(coordinator)))
    spawn("expiring the cap", [self = shared_from_this()] { return self->expire(); });
}

// A coordinator hangs up before it gives up. So one that is late, but answers pings, is not lost.
Task<> CapLease::expire() {
  net::ConnectionPtr pinged;
  while (now() < renewed_ + lifetime_ || coordinator_->is_open()) {
    if (now() >= renewed_ + kOverdue && std::exchange(pinged, coordinator_) != coordinator_)
      spawn("pinging the coordinator", [pinged]() -> Task<> { co_await pinged->watch(); });
    co_await sleep(std::max(renewed_ + kOverdue - now(), kLookAgain));
  }
  coordinator_ = nullptr;
  uplink_->forget_cap();
}

}  // namespace gangway::rack
