// The rules for a guest from its loss until it runs again, as pure functions.
//
//   RUNNING --proof--> STOPPED --recover()--> BOOTING or RESTORING --> RUNNING
//                         ^-----------------------' the start fails
#pragma once

#include "ledger/rules/guests.h"

namespace gangway::ledger {

// Makes it STOPPED, and aborts any open move. Nothing, if it is DELETING.
//
// The instance must be unable to run: its host is known to be off or to have rebooted. Expect the
// revision that was read BEFORE that evidence was sought, since the guest may have changed hands
// meanwhile.
Effect mark_stopped(const proto::GuestRecord& guest, const std::string& cause, int64_t unix_ms);

// Makes it FAILED, and aborts any open move. It must be STOPPED, or that rule applies.
Effect mark_failed(const proto::GuestRecord& guest, const std::string& last_error, int64_t unix_ms);

// Gives a STOPPED or FAILED guest a new instance on `owner`, RESTORING from its image or BOOTING
// from its definition.
enum class Start { kRestore, kReboot };
Effect recover(const proto::GuestRecord& guest, const proto::HostRecord& owner, uint64_t instance,
               Start start, int64_t unix_ms);

// The owner could not start it. A restart is STOPPED again, and a new guest is FAILED.
Effect fail_start(const proto::GuestRecord& guest, const std::string& reason, int64_t unix_ms);

// For a record that has just become RUNNING.
void end_restart(proto::GuestRecord& guest);

// Makes a FAILED or STOPPED guest STOPPED, as if no start of it had failed.
Effect try_again(const proto::GuestRecord& guest);

// Sets `last_error`. Nothing, if it says that already.
Effect explain(const proto::GuestRecord& guest, const std::string& last_error);

std::string cause_of_loss(const proto::GuestRecord& guest);
std::string trouble_of(const proto::GuestRecord& guest);  // for an administrator; may be empty

}  // namespace gangway::ledger
