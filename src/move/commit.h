// What the two ends of a move do between its handover and its commit (ledger/uncommitted.h). The
// ledger commits the move when it has heard from both. Loop only.
#pragma once

#include "guest/local_guest.h"
#include "ledger/fenced_client.h"
#include "vault/image.h"

namespace gangway::move {

// Destination, in the pause: ends the image, and makes it outlive this daemon without waiting for a
// disk. `directory` is the guest's. The caller adds the root.
Task<proto::Image> finish_image(vault::ImageBuilder& builder, std::string device_state,
                                Path directory);

// Destination, once the guest runs: syncs the image, and tells the ledger which hosts have it.
// Returns false if the ledger does not count this host's replica, which is then left for repair.
Task<bool> save_image(ledger::FencedLedgerClient& ledger, vault::ImageBuilder& builder,
                      const guest::LocalGuest& local_guest, Path directory);

// Source, on RunDecision::kKeep: tells the ledger that the paused instance has been checked, and
// gives the move's statistics. Returns kEnd if the move has committed, and otherwise kKeep.
Task<ledger::RunDecision> report_check(ledger::FencedLedgerClient& ledger,
                                       const guest::LocalGuest& local_guest, MoveId move,
                                       proto::MoveStats stats);

// Source, after its daemon has restarted: hashes all of the paused instance, compares that with the
// root that was handed over, and tells the ledger. `local_guest` is null if its process has gone.
Task<> check_after_restart(ledger::FencedLedgerClient& ledger, const proto::GuestRecord& record,
                           guest::LocalGuest* local_guest);

// Source, on any other decision. A failure is ignored.
Task<> report_stats(ledger::FencedLedgerClient& ledger, MoveId move, proto::MoveStats stats);

}  // namespace gangway::move
