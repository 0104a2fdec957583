#include "dedup/log_index.h"

namespace gangway::dedup {

LogIndex::LogIndex(std::shared_ptr<vault::Log> log)
    : log_(std::move(log)),
      shards_(kShards, Shard(0, AsFingerprint{&frames_}, AsFingerprint{&frames_})) {}

void LogIndex::add(vault::Extent extent, vault::Kind kind, SharedFingerprints fingerprints) {
  if (free_numbers_.empty()) {
    if (frames_.size() >= 1 << 24) throw Error(Error::kNoRoom, "a log has too many frames");
    free_numbers_.push_back(frames_.size());
    frames_.emplace_back();
  }
  const uint32_t frame = free_numbers_.back();
  free_numbers_.pop_back();
  frames_[frame] = {extent, kind, !fingerprints->empty(), fingerprints, fingerprints->data()};
  pages_held_ += fingerprints->size();
  for (const page::Fingerprint fingerprint : *fingerprints) prefetch(fingerprint);
  for (uint32_t slot = 0; slot < fingerprints->size(); ++slot) {
    Shard& shard = shards_[shard_of((*fingerprints)[slot])];
    if (const auto [known, is_new] = shard.insert({frame, slot}); !is_new) {
      frames_[known->frame].is_all_listed = false;
      shard.erase(known);
      shard.insert({frame, slot});
    }
  }
}

void LogIndex::erase(page::Fingerprint fingerprint) {
  if (const auto erased = shards_[shard_of(fingerprint)].extract(fingerprint))
    frames_[erased.value().frame].is_all_listed = false;
}

void LogIndex::erase_all() {
  for (Shard& shard : shards_) shard.clear();
  for (Frame& frame : frames_) frame.is_all_listed = false;
}

// Pages are mostly wanted in the order in which they were stored. A look at the next slot spares
// the table's three misses of the cache.
std::optional<LogIndex::Entry> LogIndex::find(page::Fingerprint fingerprint) const {
  if (!frames_.empty()) {
    const bool was_last = last_found_.slot + 1U >= slots_in(last_found_.frame);
    const Entry next = was_last ? Entry{last_found_.frame + 1U, 0}
                                : Entry{last_found_.frame, last_found_.slot + 1U};
    if (next.frame < frames_.size() && frames_[next.frame].is_all_listed &&
        frames_[next.frame].first[next.slot] == fingerprint) {
      return last_found_ = next;
    }
  }
  const Shard& shard = shards_[shard_of(fingerprint)];
  const auto found = shard.find(fingerprint);
  if (found == shard.end()) return std::nullopt;
  return last_found_ = *found;
}

vault::Location LogIndex::location(Entry entry) const {
  return vault::Location::in(frames_[entry.frame].extent, entry.slot);
}

void LogIndex::list(size_t shard, proto::ShardContents& into) const {
  for (const Entry entry : shards_[shard]) into.add_stored(AsFingerprint{&frames_}.of(entry));
}

size_t LogIndex::slots_in(uint32_t frame) const {
  return frames_[frame].fingerprints ? frames_[frame].fingerprints->size() : 0;
}

std::vector<std::pair<uint32_t, page::Fingerprint>> LogIndex::listed_in(uint32_t frame) const {
  std::vector<std::pair<uint32_t, page::Fingerprint>> listed;
  for (uint32_t slot = 0; slot < slots_in(frame); ++slot) {
    const page::Fingerprint fingerprint = frames_[frame].first[slot];
    const auto entry = find(fingerprint);
    if (entry && entry->frame == frame && entry->slot == slot)
      listed.emplace_back(slot, fingerprint);
  }
  return listed;
}

vault::Extent LogIndex::drop(uint32_t frame) {
  for (const auto& [slot, fingerprint] : listed_in(frame)) erase(fingerprint);
  pages_held_ -= slots_in(frame);
  free_numbers_.push_back(frame);
  return std::exchange(frames_[frame], {}).extent;
}

}  // namespace gangway::dedup
