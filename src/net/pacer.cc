#include "net/pacer.h"

namespace gangway::net {
namespace {

constexpr Duration kOverdue = 100ms;  // half of TCP's shortest timeout
constexpr Duration kOverdueAgain = 900ms;

}  // namespace

void GrantsInFlight::note_granted(size_t bytes) {
  wire_bytes_ += bytes;
  unsent_ = {.bytes = bytes, .granted_at = now()};
}

void GrantsInFlight::note_sent(uint64_t end_in_stream) {
  if (grants_.empty()) overdue_at_ = now() + kOverdue;
  unsent_.end_in_stream = end_in_stream;
  grants_.push_back(std::exchange(unsent_, {}));
}

size_t GrantsInFlight::undelivered_bytes() const {
  size_t bytes = unsent_.bytes;
  for (const Grant& grant : grants_) bytes += grant.bytes;
  return bytes;
}

bool GrantsInFlight::report(const TcpInfo& kernel, Pacer& pacer) {
  size_t delivered = 0;
  for (; !grants_.empty() && grants_.front().end_in_stream <= kernel.acknowledged;
       grants_.pop_front()) {
    delivered += grants_.front().bytes;
  }
  size_t extra = kernel.wire_bytes > wire_bytes_ ? kernel.wire_bytes - wire_bytes_ : 0;
  wire_bytes_ += extra;
  // TCP is about to retransmit the overdue bytes. They are charged now, because afterwards it would
  // be too late.
  if (std::exchange(acknowledged_, kernel.acknowledged) != kernel.acknowledged || grants_.empty()) {
    overdue_at_ = now() + kOverdue;
  } else if (now() >= overdue_at_) {
    overdue_at_ = now() + kOverdueAgain;
    for (const Grant& grant : grants_) extra += grant.bytes;
  }
  if (delivered + extra == 0) return false;
  pacer.delivered(delivered, extra, kernel.wire_bytes_received - wire_bytes_received_);
  wire_bytes_received_ = kernel.wire_bytes_received;
  return true;
}

}  // namespace gangway::net
