#include "page/similarity/base_cache.h"

namespace gangway::page {
namespace {

// Each scope has features of its own, so that one scope's pages do not hide another's.
Sketch in_scope(Sketch sketch, const BaseCache::Scope& scope) {
  const uint64_t salt =
      hash_text(scope.gang, hash_text(scope.rack, hash_text(scope.tenant, scope.isolated ? 1 : 0)));
  for (uint32_t& feature : sketch) feature ^= salt;
  return sketch;
}

}  // namespace

void BaseCache::add(const Sketch& sketch, Base base) {
  const Sketch features = in_scope(sketch, base.holder->scope);
  const std::lock_guard lock(mutex_);
  while (std::exchange(slots_[hand_ % kMaxPages].used, false)) hand_ = (hand_ + 1) % kIds;
  slots_[hand_ % kMaxPages] = {std::move(base), hand_};
  index_.add(features, hand_);
  hand_ = (hand_ + 1) % kIds;
}

std::optional<BaseCache::Base> BaseCache::find(const Sketch& sketch, const Scope& scope,
                                               uint32_t min_features) {
  const SketchIndex::Matches matches = index_.find(in_scope(sketch, scope));
  if (matches.empty() || matches[0].features < min_features) return std::nullopt;
  const std::lock_guard lock(mutex_);
  Slot& slot = slots_[matches[0].id % kMaxPages];
  if (slot.id != matches[0].id || !slot.base.holder || slot.base.holder->scope != scope)
    return std::nullopt;
  slot.used = true;
  return slot.base;
}

void BaseCache::erase(const Scope& scope) {
  const std::lock_guard lock(mutex_);
  for (Slot& slot : slots_) {
    if (slot.base.holder && slot.base.holder->scope == scope) slot = {};
  }
}

}  // namespace gangway::page
