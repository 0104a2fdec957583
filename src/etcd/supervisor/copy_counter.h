#pragma once

#include <cstdint>

namespace gangway::etcd {

// Notices that etcd is sending one peer only copies of an append which that peer already has.
//
// Until a member that has returned answers its first append, of up to 1 MiB, etcd queues a copy for
// each heartbeat. One second's copies take 20 s to pass a relay, and the rest of the log waits
// behind them. The bytes are encrypted, so the only sign is that the peer's log does not grow. etcd
// drops the queue if its connection is closed (journal/bugs/returned-member-is-sent-copies.md).
class CopyCounter {
 public:
  // How far the peer has the committed log, or 0 if it has not said.
  void note_index(uint64_t index) {
    if (index != index_) in_vain_ = 0;
    index_ = index;
  }

  // Counts bytes for that peer, which gets `room` in a second. Returns whether to close their
  // connection, and then counts anew.
  bool is_too_many(uint64_t bytes, uint64_t room) {
    if (index_ == 0) return false;
    in_vain_ += bytes;
    if (in_vain_ <= kMostRooms * room) return false;
    in_vain_ = 0;
    return true;
  }

 private:
  // etcd's largest request, 1.5 MiB, needs two of the least rooms. Its index shows within a third.
  static constexpr uint64_t kMostRooms = 3;

  uint64_t index_ = 0;
  uint64_t in_vain_ = 0;
};

}  // namespace gangway::etcd
