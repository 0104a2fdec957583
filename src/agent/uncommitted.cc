// The agent's part in a move that was handed over, when the task that ran its end is gone.
#include "ledger/uncommitted.h"

#include "agent/agent.h"
#include "move/commit.h"
#include "vault/unwritten.h"

namespace gangway::agent {

// Runs after the host has been made to agree with the record. The guest's turn is held, so no move
// is syncing its image or checking its copy here.
Task<> Agent::follow_commit(const proto::GuestRecord& record) {
  const std::string& guest = record.definition().name();
  const proto::MoveRecord& move = record.uncommitted().move();
  const bool is_source = move.source() == member_.name();
  if (!is_source && move.destination() != member_.name()) {
    awaiting_commit_.erase(guest);
    co_return vault::remove_unwritten(copies_.directory_of(record.instance()));
  }
  awaiting_commit_.insert(guest);
  if (is_source && move.source_check() == proto::MoveRecord::NO_CHECK) {
    // The paused copy is the only one that the record lets this host keep.
    const auto copies = copies_.of(guest);
    co_await move::check_after_restart(clerk_, record, copies.empty() ? nullptr : copies[0].get());
  } else if (!is_source && !record.uncommitted().replicas().empty()) {
    co_await clerk_.ask(move::synced_request(clerk_.self(), guest, move.id(), {}));
    curator_.wake();
  }
}

}  // namespace gangway::agent
