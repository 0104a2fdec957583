// Every change that may be made to a guest's record, as pure functions. The store applies an
// Effect only if nothing that it was worked out from has changed since.
//
// Two facts carry the promise that a guest runs in one place, however late or often a message
// arrives:
//   1. A record lets one instance run, and never again names one that it has stopped naming.
//   2. A move is opened at most once, and the transaction that ends it writes its outcome.
//
// ledger/rules/uncommitted.h has the rules for the time between a move's handover and its commit,
// and ledger/rules/restarts.h those for a guest that has been lost.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "proto/ledger.pb.h"

namespace gangway::ledger {

constexpr int kMaxUnmanagedNames = 16;   // in a HostRecord, whose size the ledger limits
constexpr size_t kMaxStandstills = 192;  // guests that one host tells of; a Join has a kilobyte

// With no field set, the change does nothing.
struct Effect {
  std::optional<proto::GuestRecord> guest;  // the new record
  bool remove = false;                      // or: there is to be none
  std::optional<proto::MoveRecord> move;    // the move that this decides
  std::optional<std::string> saved_domain;  // goes with a new record; see ledger/rules/domains.h

  bool empty() const { return !guest && !remove && !move; }
};

// ---- A host's changes. proto/ledger.proto says what each does.

// What a host's change depends on, besides the guest's record.
struct RequestContext {
  std::string caller;          // by its certificate
  std::string caller_boot_id;  // by its HostRecord
  bool move_decided = false;   // the change's move id has a MoveRecord
  bool drain_running = false;  // the drain that an OpenMove names
  int64_t term = 0;            // the present coordinator's
  std::string cordoned;        // a place that a HandOver would make use of, if there is one
  std::string caller_rack;     // by its certificate
  int64_t unix_ms = 0;
  std::string rack_key;         // of the caller's rack, in the drain of the image that it commits
  bool is_ordered = true;       // an OpenMove has the coordinator's signature
  int64_t clock_ms = 0;         // by the proto::SteadyClock
  bool needs_own_host = false;  // by its group's rule; read only for a HandOver with a group_mate
  proto::DrainRecord::State drain_state = proto::DrainRecord::RUNNING;  // of a HandOver's move
};

// Throws Error::kDenied if the change would have an effect but is not the caller's to make, and
// Error::kInvalid if it is malformed.
Effect apply(const proto::GuestRecord& guest, const proto::ChangeGuest& change,
             const RequestContext& context);

// Throws Error::kDenied unless the caller is that host.
void require_caller(const std::string& party, const proto::GuestRecord& guest,
                    const RequestContext& in);

// Whether the request is about another guest that had this name, and so has no record.
bool is_about_namesake(const proto::ChangeGuest& change, const proto::GuestRecord& guest);

// Returns the record that a host is shown for a guest that has none. If the store knows the outcome
// of the move in the request, it has not been wiped. The guest was then deleted, and is shown as
// DELETING. Otherwise this returns nothing.
std::optional<proto::GuestRecord> deleted_record(const proto::ChangeGuest& change,
                                                 const RequestContext& context);

// ---- The coordinator's changes. Every `instance` is a fresh random_id().

// A new guest, BOOTING on `owner`.
Effect create(const proto::GuestDefinition& definition, const proto::HostRecord& owner,
              uint64_t instance);

// Makes it DELETING, and aborts any open move. The owner ends it and removes the record.
Effect begin_delete(const proto::GuestRecord& guest, int64_t unix_ms);

// Removes a DELETING record whose owner is known to be off. The rule of mark_stopped() applies.
Effect finish_delete(const proto::GuestRecord& guest);

// Nothing, unless `move` is the open one.
Effect abort_move(const proto::GuestRecord& guest, uint64_t move,
                  proto::MoveRecord::AbortCause abort_cause, const std::string& reason,
                  int64_t unix_ms);

// Sets the hosts that are to have the image. Those that hold it stay in `hosts`, the others become
// `wanted`, and hosts that are not listed are dropped. It does nothing if that would drop the last
// whole replica.
Effect place_image(const proto::GuestRecord& guest, const std::vector<std::string>& holders);

// Forgets the image, and aborts any uncommitted move. Nothing, while the guest is being restored.
Effect prune_image(const proto::GuestRecord& guest, int64_t unix_ms);

// ---- Parts of changes, for the other files of rules.

std::string shortened(std::string reason);  // so that a record stays small
// Changes the state, and ends the move that the new state does not allow.
Effect enter(const proto::GuestRecord& guest, proto::GuestRecord::State state,
             proto::MoveRecord::AbortCause abort_cause, const std::string& reason, int64_t unix_ms);
// Makes the effect's record name this instance, in a new epoch.
void assign(Effect& effect, const std::string& owner, const std::string& boot_id,
            uint64_t instance);

// Stops a delayed OpenMove of that id.
proto::MoveRecord tombstone(uint64_t move, const std::string& guest, const std::string& source,
                            int64_t unix_ms);

// ---- Reading a record.

// Every host that the record names, once each: the owner, the other end of a move, and the
// holders of images.
std::vector<std::string> hosts_named_by(const proto::GuestRecord& guest);

}  // namespace gangway::ledger
