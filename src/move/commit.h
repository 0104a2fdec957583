// The steps from a move's handover to its commit. The ledger commits the move when it has heard
// from both ends (ledger/rules/uncommitted.h). Loop only.
//
//   source: its instance is paused            destination: the guest runs
//     1. check all memory of that instance      1. sync the image on two hosts
//     2. tell the ledger                        2. tell the ledger which they are
//     3. destroy it, once the move is committed
//
// The agent takes step 3, as it destroys any instance that the ledger has finished with.
#pragma once

#include "guest/tracking/memory_verifier.h"
#include "ledger/client/fenced_client.h"
#include "replication/image_builder.h"

namespace gangway::move {

// Returns false if the ledger does not count this host's replica, which is then left for repair.
// `directory` is the instance's.
Task<bool> commit_at_destination(ledger::FencedLedgerClient& ledger,
                                 const guest::LocalGuest& local_guest,
                                 replication::ImageBuilder& image, Path directory);

// Returns kEnd if the move has committed, and otherwise kKeep. It also gives the ledger the move's
// statistics. The caller holds the guest's lock.
Task<ledger::RunDecision> commit_at_source(ledger::FencedLedgerClient& ledger,
                                           const guest::LocalGuest& local_guest,
                                           guest::MemoryVerifier& verifier, MoveId move,
                                           proto::MoveStats stats);

// The same after the source's daemon has restarted, and has only the root to check against.
// `local_guest` is null if its process has gone.
Task<> commit_at_restarted_source(ledger::FencedLedgerClient& ledger,
                                  const proto::GuestRecord& record, guest::LocalGuest* local_guest);

// For a move that has ended already. A failure is ignored.
Task<> report_stats(ledger::FencedLedgerClient& ledger, MoveId move, proto::MoveStats stats);

}  // namespace gangway::move
