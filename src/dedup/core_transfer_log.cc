#include "dedup/core_transfer_log.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace gangway::dedup {

void CoreTransferLog::add(CoreTransfer core_transfer) {
  constexpr uint64_t kOverhead = 100;
  bytes_ += kOverhead + std::span(*core_transfer.fingerprints).size_bytes();
  known_.push_back(std::move(core_transfer));
}

proto::CoreTransfers CoreTransferLog::list(const proto::ListCoreTransfers& request) const {
  constexpr size_t kFramesInReply = 2048;
  const absl::flat_hash_set<uint64_t> only(request.only().begin(), request.only().end());
  const size_t first = std::min<size_t>(request.cursor(), known_.size());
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
  reply.set_cursor(end < known_.size() ? end : 0);
  return reply;
}

}  // namespace gangway::dedup
