#pragma once

#include <deque>

#include "base/async.h"
#include "net/tcp_info.h"

namespace gangway::net {

// A grant is a lease. A connection discards its unsent bytes, or holds them back, if their grant
// has not been renewed for this long. It allows for a leader to be found silent, and to be
// replaced.
constexpr Duration grant_lifetime(Duration failure_timeout) { return failure_timeout + 2s; }

// Limits a connection's sending to what the uplinks on its path allow.
class Pacer {
 public:
  virtual ~Pacer() = default;
  // Waits for permission to put bytes on the wire, headers included. Returns how many: at least
  // one, and at most `wanted`. If it throws, the connection closes.
  virtual Task<size_t> acquire(size_t wanted) = 0;
  // Reports that the peer has acknowledged `bytes` more of the acquired bytes. `extra` bytes were
  // sent without permission, as retransmissions. `returned` bytes came from the peer.
  virtual void delivered(size_t bytes, size_t extra, size_t returned) = 0;
  // Has the grants of so many undelivered bytes renewed. Throws Error if that has not been done by
  // the deadline.
  virtual Task<> renew(size_t /*bytes*/, Time /*deadline*/) { co_return; }
  // Nothing more will be sent. Ends any acquire().
  virtual void close() = 0;
  // The share of the cap that nobody was using at the last acquire().
  virtual double idle_share() const { return 1; }
  // Whether it does no harm to hear of deliveries a little late.
  virtual bool is_relaxed() const { return false; }
};

// Follows a pacer's grants through one TCP stream, until the peer has acknowledged their bytes.
class GrantsInFlight {
 public:
  void note_granted(size_t bytes);
  void note_sent(uint64_t end_in_stream);  // the kernel has the last grant's bytes
  // Tells the pacer what the kernel has delivered or sent again. Returns whether there was any.
  bool report(const TcpInfo& kernel, Pacer& pacer);

  // For bytes that are held back. The first returns all grants, and the second replaces some.
  void give_back(Pacer& pacer);
  void note_granted_again(size_t bytes, Pacer& pacer);
  size_t ungranted_bytes() const { return ungranted_; }

  size_t count() const { return grants_.size(); }      // of those that the kernel has
  size_t granted_bytes() const;                        // and not yet delivered
  Time oldest() const;                                 // when the first of those was granted
  uint64_t wire_bytes() const { return wire_bytes_; }  // all that has been granted or charged

 private:
  struct Grant {
    size_t bytes = 0;
    Time granted_at{};
    uint64_t end_in_stream = 0;
  };

  std::deque<Grant> grants_;
  Grant unsent_;
  size_t ungranted_ = 0;  // of their bytes
  Time granted_again_at_{};
  uint64_t acknowledged_ = 0;
  Time overdue_at_{};  // unless more is acknowledged by then
  uint64_t wire_bytes_ = 0;
  uint64_t wire_bytes_received_ = 0;
};

}  // namespace gangway::net
