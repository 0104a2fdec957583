// A device state crosses in pieces. Most states have one, but a virtio display saves its pixels,
// which take more than a message holds, and longer than one core may spend in a pause.
#pragma once

#include "net/connection.h"
#include "proto/move.pb.h"

namespace gangway::move {

// Sends all pieces but the first, and returns that, as the payload for Finalize. Loop only.
Task<Buffer> send_device_state(net::Connection& destination, std::string_view state, Time deadline);

// Puts the pieces of one pause together. It does not trust them. Loop only.
class ArrivingState {
 public:
  explicit ArrivingState(uint64_t max_bytes) : max_bytes_(max_bytes) {}

  Task<> add(proto::StatePiece piece, Buffer packed);
  Task<std::string> finish(const proto::Finalize& final_message, Buffer packed);
  void clear() { pieces_.clear(); }

 private:
  size_t size_of(uint32_t number, uint64_t total, const Buffer& packed) const;

  const uint64_t max_bytes_;
  std::map<uint32_t, Buffer> pieces_;
};

}  // namespace gangway::move
