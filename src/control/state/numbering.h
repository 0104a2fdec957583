#pragma once

#include <absl/container/flat_hash_map.h>

#include "placement/placement.h"

namespace gangway::control {

// Gives names consecutive numbers.
class Numbering {
 public:
  int add(const std::string& name) {
    const auto [entry, added] = numbers_.try_emplace(name, names_.size());
    if (added) names_.push_back(name);
    return entry->second;
  }
  int find(const std::string& name) const {
    const auto found = numbers_.find(name);
    return found == numbers_.end() ? placement::kNowhere : found->second;
  }
  const std::string& name(int number) const { return names_[number]; }

 private:
  absl::flat_hash_map<std::string, int> numbers_;
  std::vector<std::string> names_;
};

}  // namespace gangway::control
