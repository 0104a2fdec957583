#include "dedup/core_transfer_log.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace gangway::dedup {
namespace {

uint64_t memory_of(const CoreTransfer& transfer) {
  constexpr uint64_t kOverhead = 100;
  return kOverhead + std::span(*transfer.fingerprints).size_bytes();
}

}  // namespace

void CoreTransferLog::add(CoreTransfer core_transfer) {
  bytes_ += memory_of(core_transfer);
  known_.push_back(std::move(core_transfer));
  for (; bytes_ > max_bytes_ && known_.front().is_recorded; ++forgotten_) {
    bytes_ -= memory_of(known_.front());
    known_.pop_front();
  }
}

proto::CoreTransfers CoreTransferLog::list(const proto::ListCoreTransfers& request) const {
  constexpr size_t kFramesInReply = 2048;
  const absl::flat_hash_set<uint64_t> only(request.only().begin(), request.only().end());
  const size_t first =
      std::min<size_t>(std::max(request.cursor(), forgotten_) - forgotten_, known_.size());
  const size_t end = std::min(first + kFramesInReply, known_.size());
  proto::CoreTransfers reply;
  for (size_t i = first; i < end; ++i) {
    if (!only.empty() && !only.contains(known_[i].frame)) continue;
    proto::CoreTransfers::Frame& frame = *reply.add_frames();
    frame.set_id(known_[i].frame);
    frame.set_origin(static_cast<uint32_t>(known_[i].origin));
    if (request.parts() == 0) continue;
    for (const page::Fingerprint fingerprint : *known_[i].fingerprints) {
      if (fingerprint % request.parts() == request.part()) frame.add_fingerprints(fingerprint);
    }
  }
  reply.set_cursor(end < known_.size() ? forgotten_ + end : 0);
  return reply;
}

}  // namespace gangway::dedup
