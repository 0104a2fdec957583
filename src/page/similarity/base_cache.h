#pragma once

#include <mutex>
#include <optional>

#include "page/digest.h"
#include "page/similarity/sketch.h"

namespace gangway::page {

// Copies of pages that this host has sent, kept as bases for the guests that follow. Each guest
// relocates the same kernel to another address, so those pages are nearly equal, but never equal.
// The guest that a page came from has usually left by the time that the next one needs it.
//
// It holds at most kMaxPages, and drops first the oldest that has not been used lately. Any thread.
class BaseCache {
 public:
  static constexpr size_t kMaxPages = 8192;

  // Who may use a base: one tenant's guests that one drain moves into one rack.
  struct Scope {
    std::string gang;
    std::string rack;
    std::string tenant;
    bool isolated = false;

    bool operator==(const Scope&) const = default;
  };

  // Where a page has arrived.
  struct Holder {
    Scope scope;
    std::string host;
  };

  struct Base {
    Buffer page;
    Digest digest;
    std::shared_ptr<const Holder> holder;
  };

  void add(const Sketch& sketch, Base base);
  // The base of that scope that shares most features with the sketch, if it shares `min_features`.
  std::optional<Base> find(const Sketch& sketch, const Scope& scope, uint32_t min_features);
  void erase(const Scope& scope);

 private:
  struct Slot {
    Base base;
    uint32_t id = 0;
    bool used = false;  // since the hand last passed
  };

  // A base's id is the hand's place when it was added, counted over several laps. So the features
  // of a base that has been dropped do not lead to the next one in its slot.
  static constexpr size_t kIds = 4 * kMaxPages;

  SketchIndex index_{kIds};
  std::mutex mutex_;
  std::vector<Slot> slots_{kMaxPages};
  uint32_t hand_ = 0;  // an id
};

}  // namespace gangway::page
