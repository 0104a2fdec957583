#include "net/pacer.h"

namespace gangway::net {
namespace {

constexpr Duration kOverdue = 100ms;  // half of TCP's shortest timeout
constexpr Duration kOverdueAgain = 900ms;
constexpr size_t kLeastPart = 32 * kKiB;  // of a grant that is released before the rest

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

size_t GrantsInFlight::granted_bytes() const {
  size_t bytes = unsent_.bytes;
  for (const Grant& grant : grants_) bytes += grant.bytes;
  return bytes - ungranted_;
}

Time GrantsInFlight::oldest() const {
  return std::max((grants_.empty() ? unsent_ : grants_.front()).granted_at, granted_again_at_);
}

void GrantsInFlight::give_back(Pacer& pacer) {
  const size_t bytes = granted_bytes();
  ungranted_ += bytes;
  if (bytes > 0) pacer.delivered(bytes, 0, 0);
}

void GrantsInFlight::note_granted_again(size_t bytes, Pacer& pacer) {
  if (granted_bytes() == 0) granted_again_at_ = now();
  const size_t needed = std::min(bytes, ungranted_);
  ungranted_ -= needed;
  if (bytes > needed) pacer.delivered(bytes - needed, 0, 0);
}

bool GrantsInFlight::report(const TcpInfo& kernel, Pacer& pacer) {
  size_t delivered = 0;
  for (; !grants_.empty() && grants_.front().end_in_stream <= kernel.acknowledged;
       grants_.pop_front()) {
    delivered += grants_.front().bytes;
  }
  if (!grants_.empty()) {
    Grant& next = grants_.front();
    const size_t left = next.end_in_stream - kernel.acknowledged;
    const size_t needed = left + (left / kernel.segment_size + 1) * kernel.packet_headers;
    if (next.bytes >= needed + kLeastPart) {
      delivered += next.bytes - needed;
      next.bytes = needed;
    }
  }
  size_t extra = kernel.wire_bytes > wire_bytes_ ? kernel.wire_bytes - wire_bytes_ : 0;
  wire_bytes_ += extra;
  const size_t trickled = std::min(delivered, ungranted_);
  ungranted_ -= trickled;
  delivered -= trickled;
  // TCP is about to retransmit the overdue bytes. They are charged now, because afterwards it would
  // be too late. So is the trickle of a stream that is held back.
  const bool advances = std::exchange(acknowledged_, kernel.acknowledged) != kernel.acknowledged;
  if ((advances && ungranted_ == 0) || grants_.empty()) {
    overdue_at_ = now() + kOverdue;
  } else if (now() >= overdue_at_) {
    overdue_at_ = now() + kOverdueAgain;
    extra += ungranted_ > 0 ? std::min(ungranted_, kHeldSegmentsPerSecond * kernel.segment_size)
                            : granted_bytes() - unsent_.bytes;
  }
  if (delivered + extra == 0) return false;
  pacer.delivered(delivered, extra, kernel.wire_bytes_received - wire_bytes_received_);
  wire_bytes_received_ = kernel.wire_bytes_received;
  return true;
}

}  // namespace gangway::net
