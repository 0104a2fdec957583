#include "dedup/log_index.h"

namespace gangway::dedup {

LogIndex::LogIndex(std::shared_ptr<vault::Log> log)
    : log_(std::move(log)),
      shards_(kShards, Shard(0, AsFingerprint{&frames_}, AsFingerprint{&frames_})) {}

void LogIndex::add(vault::Extent extent, vault::Kind kind, SharedFingerprints fingerprints) {
  const uint32_t frame = frames_.size();
  if (frame >= 1 << 24) throw Error(Error::kNoRoom, "a log has too many frames");
  frames_.push_back({extent, kind, fingerprints, fingerprints->data()});
  for (const page::Fingerprint fingerprint : *fingerprints) prefetch(fingerprint);
  for (uint32_t slot = 0; slot < fingerprints->size(); ++slot) {
    Shard& shard = shards_[shard_of((*fingerprints)[slot])];
    if (const auto [known, is_new] = shard.insert({frame, slot}); !is_new) {
      shard.erase(known);
      shard.insert({frame, slot});
    }
  }
}

std::optional<LogIndex::Entry> LogIndex::find(page::Fingerprint fingerprint) const {
  const Shard& shard = shards_[shard_of(fingerprint)];
  const auto found = shard.find(fingerprint);
  return found == shard.end() ? std::nullopt : std::optional(*found);
}

vault::Location LogIndex::location(Entry entry) const {
  return vault::Location::in(frames_[entry.frame].extent, entry.slot);
}

void LogIndex::list(size_t shard, proto::ShardContents& into) const {
  for (const Entry entry : shards_[shard]) into.add_stored(AsFingerprint{&frames_}.of(entry));
}

}  // namespace gangway::dedup
