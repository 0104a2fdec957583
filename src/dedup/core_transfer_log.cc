#include "dedup/core_transfer_log.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

#include "base/pool.h"

namespace gangway::dedup {
namespace {

// Each host of the rack has this scan made, so it has no division and no branch.
void append_part(std::span<const page::Fingerprint> fingerprints, uint64_t part, uint64_t parts,
                 google::protobuf::RepeatedField<uint64_t>& into) {
  std::array<page::Fingerprint, vault::kMaxPagesInFrame> found;
  while (!fingerprints.empty()) {
    const size_t scanned = std::min(fingerprints.size(), found.size());
    size_t count = 0;
    for (const page::Fingerprint each : fingerprints.first(scanned)) {
      found[count] = each;
      count += (static_cast<uint16_t>(each) * parts) >> 16 == part;
    }
    into.Add(found.begin(), found.begin() + count);
    fingerprints = fingerprints.subspan(scanned);
  }
}

}  // namespace

void CoreTransferLog::add(CoreTransfer core_transfer) {
  constexpr uint64_t kOverhead = 100;
  bytes_ += kOverhead + std::span(*core_transfer.fingerprints).size_bytes();
  known_.push_back(std::move(core_transfer));
}

proto::CoreTransfers CoreTransferLog::list(const proto::ListCoreTransfers& request) const {
  const absl::flat_hash_set<uint64_t> only(request.only().begin(), request.only().end());
  const size_t first = std::min<size_t>(request.cursor(), known_.size());
  const size_t end = std::min(first + kFramesInReply, known_.size());
  proto::CoreTransfers reply;
  for (size_t i = first; i < end; ++i) {
    if (!only.empty() && !only.contains(known_[i].frame)) continue;
    proto::CoreTransfers::Frame& frame = *reply.add_frames();
    frame.set_id(known_[i].frame);
    frame.set_origin(static_cast<uint32_t>(known_[i].origin));
    const std::vector<page::Fingerprint>& fingerprints = *known_[i].fingerprints;
    if (!only.empty()) frame.mutable_fingerprints()->Add(fingerprints.begin(), fingerprints.end());
  }
  reply.set_cursor(end < known_.size() ? end : 0);
  reply.set_record(id_);
  return reply;
}

Task<proto::CoreTransfers> CoreTransferLog::list_part(const proto::ListPart& request) const {
  const proto::ChosenFrames& chosen = request.chosen();
  if (chosen.record() != id_) throw Error(Error::kConflict, "it has read its record again");
  if (chosen.cursor() > known_.size() || 8 * chosen.bitmap().size() > kFramesInReply)
    throw Error(Error::kInvalid, "it has listed no such frames");
  std::vector<const CoreTransfer*> frames;  // add() leaves them where they are
  const size_t count = std::min(8 * chosen.bitmap().size(), known_.size() - chosen.cursor());
  for (size_t i = 0; i < count; ++i) {
    if ((chosen.bitmap()[i / 8] >> i % 8 & 1) != 0) frames.push_back(&known_[chosen.cursor() + i]);
  }
  co_return co_await compute().run([&] {
    proto::CoreTransfers reply;
    std::map<vault::Origin, proto::CoreTransfers::Frame*> by_origin;
    for (const CoreTransfer* frame : frames) {
      proto::CoreTransfers::Frame*& into = by_origin[frame->origin];
      if (into == nullptr)
        (into = reply.add_frames())->set_origin(static_cast<uint32_t>(frame->origin));
      append_part(*frame->fingerprints, request.part(), request.parts(),
                  *into->mutable_fingerprints());
    }
    return reply;
  });
}

}  // namespace gangway::dedup
