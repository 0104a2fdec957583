// The reports that a source still owes after its move has ended early, or its daemon has died. Loop
// only. The caller holds the guest's lock.
#pragma once

#include "guest/local_guest.h"
#include "ledger/client/fenced_client.h"
#include "move/pause_note.h"

namespace gangway::move {

// The source's check of an uncommitted move, when only the root is left to check against. It does
// nothing if the record has one. `paused` is null if that instance has gone. `on_disks` is how many
// pages of a domain's local disks differ, if they have just been read.
Task<> check_after_restart(ledger::FencedLedgerClient& ledger, proto::GuestRecord record,
                           std::shared_ptr<guest::LocalGuest> paused,
                           std::optional<uint64_t> on_disks = {});

// A move commits without the check of a source that is silent, and the ledger then drops the root.
// So the source notes that root in the instance's `directory`, until it has reported its check.
void note_owed_check(const Path& directory, uint64_t move, const page::Digest& root,
                     const page::Digest& device_state);
void forget_owed_check(const Path& directory);
// Makes that check, if it is owed. It comes before the end of a paused copy that was handed over.
Task<> make_owed_check(ledger::FencedLedgerClient& ledger,
                       std::shared_ptr<guest::LocalGuest> paused, Path directory,
                       std::optional<uint64_t> on_disks = {});

// For an instance that runs: reports the pause that it has just come out of, if there was one.
Task<> report_outlasting_pause(ledger::Client& ledger, const guest::LocalGuest& instance,
                               Path directory);

}  // namespace gangway::move
