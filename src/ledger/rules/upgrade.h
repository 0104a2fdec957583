// How the hosts and the coordinator name the verdicts of the upgrade: see
// control/recover/old_domains.h.
#pragma once

#include "proto/ledger.pb.h"

namespace gangway::ledger {

// The id of the move that stands for a host's note of a domain.
inline uint64_t upgrade_move_id(std::string_view host, uint64_t first_instance) {
  uint64_t id = first_instance;
  for (const unsigned char letter : host) id = (id ^ letter) * 0x100000001b3;
  return id;
}

// The same for an instance that the earlier release holds paused. The store has such a verdict only
// for an instance that was being booted, since any other may be an outdated copy.
inline uint64_t held_upgrade_move_id(std::string_view host, uint64_t instance) {
  return upgrade_move_id(host, ~instance);
}

// Such a move has only one end.
inline bool is_of_upgrade(const auto& move) { return move.source() == move.destination(); }

}  // namespace gangway::ledger
