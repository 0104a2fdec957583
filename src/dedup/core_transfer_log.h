// The record of which pages crossed the core, from which resends are counted. Three hosts keep it
// for each frame: the one that received the pages, its mirror, and the one that sent them.
#pragma once

#include <deque>

#include "proto/dedup.pb.h"
#include "vault/frame.h"

namespace gangway::dedup {

using SharedNames = std::shared_ptr<const std::vector<page::Name>>;
inline SharedNames share_names(std::vector<page::Name> names) {
  return std::make_shared<const std::vector<page::Name>>(std::move(names));
}

// The pages of one frame that came across the core.
struct CoreTransfer {
  uint64_t frame;  // the same in a log and its mirror
  vault::Origin origin;
  SharedNames names;

  static uint64_t id_of(vault::LogId log, vault::Extent frame) { return log + frame.bits; }
};

// One host's record of one gang's transfers across the core into one rack.
class CoreTransferLog {
 public:
  void add(CoreTransfer crossing) { known_.push_back(std::move(crossing)); }
  proto::Crossings list(const proto::ListCrossings& request) const;

 private:
  std::deque<CoreTransfer> known_;
};

}  // namespace gangway::dedup
