#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "page/digest.h"
#include "proto/move.pb.h"

namespace gangway::page {

// Remembers which name usually follows which, so that a run of shared pages can be offered by its
// first name and its length.
//
// A source and a destination each have one, and learn from different offers. So the destination may
// fail to expand what the source has shortened, and must then be sent every name.
class NamePredictor {
 public:
  static constexpr size_t kMaxNames = 200'000;  // about 6 MiB; then it learns no new ones

  void learn(std::span<const Name> names);

  // Returns the names that must be sent, and describes the rest in `runs`.
  std::vector<Name> shorten(std::span<const Name> names, proto::NameRuns& runs) const;
  // The reverse, for `count` names in all. Nothing if this end would predict other names.
  std::optional<std::vector<Name>> expand(std::span<const Name> sent, const proto::NameRuns& runs,
                                          size_t count) const;

 private:
  struct Successor {
    Name name = 0;
    bool confirmed = false;  // so one guest that has written to the page does not replace it
  };

  absl::flat_hash_map<Name, Successor> successors_;
};

}  // namespace gangway::page
