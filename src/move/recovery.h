// The reports that a source still owes after its move has ended early, or its daemon has died. Loop
// only. The caller holds the guest's lock.
#pragma once

#include "guest/local_guest.h"
#include "ledger/client/fenced_client.h"
#include "move/pause_note.h"

namespace gangway::move {

// The source's check of an uncommitted move, when only the root is left to check against. It does
// nothing if the record has one. `paused` is null if that instance has gone.
Task<> check_after_restart(ledger::FencedLedgerClient& ledger, proto::GuestRecord record,
                           std::shared_ptr<guest::LocalGuest> paused);

// For an instance that runs: reports the pause that it has just come out of, if there was one.
Task<> report_outlasting_pause(ledger::Client& ledger, const guest::LocalGuest& instance,
                               Path directory);

}  // namespace gangway::move
